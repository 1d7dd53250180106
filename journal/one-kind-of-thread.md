# One kind of thread, which reads, works and then writes

## The problem

In 0.5.0 the network threads wrote and then read, and other threads ran the workers. So whatever a
node read in one round left in the next, and a link could skip that one too. A forwarded write
visits five nodes, and waited for 7.6 to 9.5 rounds in all. A prototype with one thread a node
waited for 4.1. But a real node needs two to four threads, and [we had
expected](pacing-once.md#why-there-are-still-two-kinds-of-thread) each crossing between them to cost
a round, and a long script to hold up the sockets.

## The design

- **A thread owns nothing.** Tokio runtimes and workers are jobs, which threads take afresh in each
  round. Each begins with those of its seat, and goes on to any that nobody has begun. So there is
  no plan of who runs what, and a thread that wakes late delays nobody.
- **They meet once**, after reading, and spin for 25 µs before they sleep. The last to finish its
  workers sees to the log and writes the links, so the others need not wait a second time.
- **That thread syncs a quick log itself**, so witnesses' answers leave in the round that brought the
  write. A log that takes over a quarter of a round is left to its own thread, since each of a
  write's hops would lose that time and only one would gain a round.
- **A stuck thread loses its seat** to a spare, within about 10 ms. One that meets long scripts or a
  hot key leaves the rounds with that worker, so only the first such script delays the sockets. The
  thread that watches for this also interrupts scripts, which had needed one of their own.
- **Links are written in every round.** Where that would make over about 9,000 short writes a second,
  the whole round grows. At 4.1 rounds a write, that waits less than skipping every second one did.
- **A quiet node is as before.** Each runtime has a thread that waits for its sockets.
- **The usual command only reads the dispatcher**, so threads that finish reading together do not
  queue for it. A dispatcher for each runtime would need no lock at all, but would split the
  coordinator. This was not timed alone, and the old lock had never shown in a profile.

## Measurements

**Neither the processor time nor the latency was halved.** These are from a 32-core virtual machine
that ran nothing else, without link-time optimisation. The new program has this release's other
changes too. Latencies are the worst region's, in ms over the floor, and p99 is the median second's.

| `scripts/bench-in-ram`, medians of three alternate runs | µs a write | p50 | p99 |
|---|---|---|---|
| Reference, 100,000 a second: 0.5.0 | 175 | 9.0 | 19 |
| The first version of this design | 195 | 8.2 | 18 |
| Deployed on fifteen nodes, 60,000 a second: 0.5.0 | 311 | 50 | 146 |
| The first version | 313 | 28 | 58 |

These are single runs of the reference, from times when the host withheld little.

| Setting | A leader's threads | µs a write | p50 | p99 |
|---|---|---|---|---|
| 0.5.0 | 6, and those of the network | 176 | 9.1 | 17.1 |
| The first version: rounds of 0.7 ms, and a thread is added at 85% | 8 | 196 | 7.0 | 13.6 |
| Added at 110% of the time by the clock that counts | 7 | 197 | 8.0 | 17.3 |
| Rounds of 1.2 ms, added at 60% | 10 | 185 | 11.2 | 22.7 |
| Rounds of 2 ms, added at 60% | 10 | 177 | 11.7 | 19.1 |
| Rounds of 0.9 ms, added at 45% | 14 | 192 | 12.7 | 24.9 |
| No spinning | 8 | 197 | 12.6 | 28.2 |

A second sitting had the fixes for backlogs, and JSON packed under TLS. It tried fuller threads (95%),
rounds that grow from 3% of waiting, and more patience with stuck threads, all together. **None of its
settings was adopted.** These too are single runs.

| Run | Setting | µs a write | p50 | p99 |
|---|---|---|---|---|
| Reference | 0.5.0 | 177 | 10.3 | 19.5 |
| | Those settings, with rounds of 0.9 ms | 197 | 10.3 | 19.8 |
| | The same, with threads kept to cores | 188 | 11.3 | 27.8 |
| Deployed | The defaults | 330 | 66 | 118 |
| | Those settings, with two runtimes in place of one | 336 | 50 | 101 |
| | The same, with threads kept to cores | 341 | 61 | 163 |
| | Those settings, with rounds that grow twice as fast, and few workers set apart | 321 | 53 | 96 |

The deployed run fills four fifths of that machine, and its latency is nearly all the wait for cores.
In the reference run a leader had 8 to 13 threads. We suppose that several of its workers were set apart
as hot, at 60% of a core each, which costs their requests a round again. **Try a higher share first.**

### Why the prototype's gain did not carry over

A hop takes half a round, and then the time until the round's links are written. The prototype's one
thread had time to spare. But threads are added only when they are nearly full, and the round's work
then lasts nearly a round, which is what the old design waited too. More threads shorten it, but each
runs the whole path with cold caches, and on a machine that is four fifths busy they wait for cores.

### Other loads

These are from a machine that was compiling meanwhile, in two alternate runs each, on one node.

| `redis-benchmark` | Before | First version | With the two rules for a light load |
|---|---|---|---|
| One connection, p50 in ms | 0.17 to 0.31 | 0.54, 0.55 | 0.20, 0.21 |
| Eight connections, `SET`s a second | 5,500; 5,200 | | 7,500; 8,500 |
| `INCR`s of one key a second | 88,000 to 106,000 | 118,000; 121,000 | 107,000; 112,000 |
| `SET`s of 100 kB a second | 3,400 to 4,400 | 5,600; 5,200 | 4,100; 4,100 |

One rule runs the workers again after the sync, which alone gave 0.27 and 0.35 ms. The other shortens
a round with the square of the load. In five regions at 500 writes a second, the first version's p50
was 2.2 and 2.0 ms against 3.0 and 2.5, for a quarter less processor time. Beside a script of 20 ms
every 100 ms, a `PING` had a p99 of 0.8 ms, against 0.9.

One pair of runs with `--workload uneven`, at 8,000 writes a second on ten cores, gave 844 µs a write
and a p50 of 6.4 ms, against 882 and 7.7 for 0.5.0.

## What else was tried

Two labs of three regions ran side by side, at 10,000 writes a second and with real-time priority, which
was the only way to keep compilers off their cores.

| Option | µs a write, with and without | |
|---|---|---|
| A thread takes only its own workers, unless it is the last | 438, 421 | Dropped. Moving workers is not the cost. |
| Fewer and fuller threads | 411, 464 | It cost 0.5 ms of the median. |
| Threads kept to cores | 307, 445 | That priority exaggerates it. |
| One connection for the log | | Not built. Spilling over would reorder appends during a failover. |

## Wrong guesses

- A worker's backlog at first began the next round at once. That bypassed the limit on writes to
  links, and one thread could also run all its workers' long turns before it read again. A bulk load on
  175 nodes then caused 204 elections in 40 s, where the old threads had caused at most three. A
  backlog is now worked off between rounds, and a round's work is cut short after 10 ms. Five starved
  nodes did not show the fault, so **we do not know that these were its causes**.
- I expected fewer wake-ups to save time. Sleeping and waking are still 9% of the samples, tokio is
  under 3% and clocks are 2%. The rest is flat, and waits for memory.
