# Rounds on a busy machine

## The problem

With [one kind of thread](one-kind-of-thread.md), the reference run took 200 µs a write against 0.5.0's
178. The deployed run's p50 and p99 had gone from 28 and 58 ms to about 50 and 110, for no known reason.

All runs below are of `scripts/bench-in-ram` for 9 or 10 s, on a 32-core virtual machine that ran nothing else,
without link-time optimisation. **Each is a single run, and like runs differ by about 3% in time and by half in the
deployed latency.** Latencies are the worst region's, in ms over the floor, and p99 is the median second's. A star marks
a run in which the host withheld 4% or more of the cores. No answer was wrong.

## What we found

- **The deployed run waits for cores.** Its threads waited for three quarters as long as they ran, while a sixth of the
  machine was idle. Packing JSON took 18 µs a write, all of it on a node's one runtime. We suppose that this made
  rounds overrun, which set off the next two faults. We did not bisect.
- **A late round was lost.** Half a round after one was due, a thread without sockets began it. The sockets' thread was
  still writing, so that round found nothing. That thread then read, saw that the round had ended, and slept on its input.
- **A late round left its sync to the log's thread**, which had to wait for a core, and the witnesses' answers for a round.
- **Threads were too many.** A burst of 50 ms doubled them, and 4 ms without a core had one replaced as stuck. When the
  host withheld 30%, each leader had fifteen or more.
- **Leaders asked the store for large values that they had just written**, since those were cached only at their second use.
  The store's reads were 8 µs of 180 in a profile. They are cached at once again while three quarters of the room is free.
- **A round costs the reference run about a millisecond a node**, whatever the number of threads.

## The deployed run

| Setting | µs a write | p50 | p99 | Waited for a core, µs a write |
|---|---|---|---|---|
| Before | 333 | 66 | 124 | 254 |
| No packing | 317 | 59 | 127 | 217 |
| Rounds fixed at 2 ms*; at 4 ms | 322; 297 | 79; 83 | 138; 163 | 337; 177 |
| Rounds of 2 ms with `--routing cluster` | 315 | 22 | 66 | 160 |
| Rounds of 2 ms, no packing and half the workers | 314 | 39 | 76 | 182 |
| **A:** quicker packing, the cache's rule, and patience with stuck and hot workers, twice | 314, 319 | 56, 38 | 122, 74 | 215, 182 |
| **B:** A, with threads added one by one, and half the workers* | 303 | 66 | 136 | 209 |
| B with two runtimes | 320 | 38 | 90 | 213 |
| **C:** B, late rounds sync, and a thread without sockets waits three rounds | 296 | 31 | 69 | 103 |
| C with at most two threads, and twice the gap between entries | 313 | 26 | 46 | 87 |
| **D:** B, late rounds sync, two runtimes, and the threads' meeting waits for a read that was put off; twice the gap | 311 | 27 | 64 | 168 |
| D with three runtimes | 318 | 23 | 54 | 171 |
| D with the usual gap, and `SCHED_BATCH` | 313 | 25 | 51 | 159 |
| D with the usual gap, and rounds that grow a quarter as fast with the waiting | 328 | 34 | 87 | 234 |

Two more runs with D's meeting began with a backlog, and gave 191 and 64 ms at the median. The host withheld 13% in the first.

## The reference run

| Setting | µs a write | p50 | p99 |
|---|---|---|---|
| Rounds fixed at 1 ms; with threads kept to cores; with three times the gap | 197; 196; 198 | 9.9; 8.7; 9.1 | 23; 21; 21 |
| Rounds fixed at 2 ms | 168 | 12.2 | 20 |
| Rounds of 1 ms, four workers and two runtimes in place of twelve and four | 170 | 17.5 | 40 |
| A* | 186 | 11.5 | 24 |
| B, late rounds sync, and D's meeting | 179 | 7.3 | 13.9 |
| The same, with rounds that grow with a node's cores to 2 ms | 151 | 10.3 | 17.5 |
| The same with two runtimes, and large values cached at their first read too | 145 | 11.8 | 21.5 |
| B with those rounds; with all the workers | 154; 160 | 11.1; 11.5 | 18.5; 18.2 |
| B with those rounds, without the cache's rule* | 176 | 18.2 | 36 |
| At 70,000 a second: short rounds; those that grow | 206; 156 | 5.0; 8.8 | 8.9; 14.8 |

## What was chosen

C without its halving of the workers, and rounds that grow only while over half of the machine is busy. So spare cores
buy latency, and at the peak latency buys cores. **The targets of 60% of the time and half the reference run's wait
are missed.** No length of round meets both, or even the first.

| One run each, in one sitting | 0.5.0: µs a write; p50; p99 | As chosen |
|---|---|---|
| Reference | 177; 9.5; 19.5 | 167; 10.9; 17.8 |
| Deployed | 319; 63; 157 | 312; 40; 76 |

| Left out | Why |
|---|---|
| Half the workers | It saved 3 or 4%. But a small node would have one worker, which a long script stops, and a node judges its load by pairs of them. |
| A meeting that waits for a read that was put off | It cures the lost round too, with more code and no better figures. |
| More runtimes, or `SCHED_BATCH` | They are within the noise of C. A real node has four runtimes, and compactions that it should preempt. |
| A longer gap between entries | We had estimated 4%, and three runs showed nothing. |

## What the reference run waits for

We later ran `scripts/bench-in-ram 85000 9` with two values of `batch_interval_us` in turn, three times each, and read
`onetrip_wait_seconds` over three seconds of each run. The machine was 60 to 68% busy.

| | 2000, the default | 1300 |
|---|---|---|
| p50 over the floor, ms | 15.5, 11.4, 10.1 | 7.4, 7.9, 7.9 |
| p99 in the median second | 28, 24, 17 | 13, 13, 13 |
| µs a write | 177, 173, 171 | 190, 194, 189 |
| Seconds of a core that the host withheld | 79, 53, 17 | 2, 15, 16 |

Only the last pair is a fair one. These are its mean waits in ms, each of which is timed for whole batches.

| Node | Socket | Workers | Log | Link | A reply's turn | Behind earlier replies |
|---|---|---|---|---|---|---|
| us-east, which leads: 2000; 1300 | 1.15; 0.81 | 0.97; 0.64 | 0.57; 0.37 | 1.01; 0.64 | 0.52; 0.33 | 2.1; 1.5 |
| asia, which follows | 0.69; 0.50 | 0.24; 0.19 | 0.17; 0.15 | 0.45; 0.36 | 0.26; 0.21 | 0.5; 0.4 |

No stage stands out, and all shrink with the round. So the time that rounds add does buy something: 2.2 ms of the
median saved a tenth of the processor time. The default stays.

## Other loads

These are three alternate runs of `redis-benchmark` on one node with four cores, of which other work took over half.

| Requests a second | 0.5.0 | After |
|---|---|---|
| `SET`s on one connection | 1,520; 1,569; 1,711 | 2,865; 2,555; 2,495 |
| `INCR`s of one key | 71,000; 76,000; 79,000 | 96,000; 78,000; 98,000 |
| `SET`s of 100 kB | 2,832; 2,785; 2,554 | 3,671; 2,849; 2,875 |
| `SET`s of keys with no tags, in pipelines of four | 51,000; 52,000; 42,000 | 18,000; 16,000; 15,000 |

The last row was 14,000 before these changes too. We take it for the price of [keeping such pipelines in
order](order-without-tags.md), since without pipelines one run gave 42,000 against 0.5.0's 34,000.

## Wrong guesses

- I looked for one large item in profiles with whole call stacks, and found none. Of the deployed 320 µs, sockets, TLS and
  packing are about 75, the log and the store 28, and ticks and heartbeats 12. Nothing else has over 2%.
- I took workers that were set apart for the cause of a leader's many threads. With none apart it still had eight or nine.
  Counting less of a thread's time by the clock, and adding threads singly, left six.
