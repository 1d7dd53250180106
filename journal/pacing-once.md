# Pacing a node once, on as few threads as its load needs

## The problem

In 0.2.0, network, shard and log threads each gathered work by [a pacer of their own](pacing.md),
and a write waited for every one. The number of threads followed the cores. With five nodes on 32
cores at 100,000 writes/s, 63 threads each woke about a thousand times a second, and a follower's
six shard threads ran for a tenth of their time.

## The design

- **One clock.** Only the network threads sleep by the clock, all to the same beat. The last to
  finish reading wakes the shard threads, and the last of those wakes the log.
- **Write first, and read last.** Workers and the log then run while the network threads sleep, and
  what was read in one round leaves at the start of the next.
- **Threads by load.** Tokio runtimes and workers are jobs, which move whole between threads. A
  thread is added when one runs for 76% of its time, and given up after a needless second. This
  replaces [lending](extra-threads.md). A worker with costly scripts gets a thread to itself.
- **No rounds on a quiet node.** Below 15% of a core, each runtime waits for its own sockets.
- **Links skip rounds by the node's rate of writes**, beyond 12,000 a second, and no longer by how
  busy a thread is. Forty machines had done best at about 9,000 packets a second. The new rule has
  not been run on them.

### Why there are still two kinds of thread

[The plan](new-data-path.md) had one kind, which would read, run workers and write. That was not
built, for reasons that are estimates. At peak a node needs two to eight threads anyway, so most
requests would cross between threads all the same. Each crossing then costs a whole round, unless
the threads spin at barriers. On paper that gained a quarter of the product of latency and the
rounds' cost. And a script of 100 ms would hold up the sockets that carry heartbeats.

Having workers and the log write to links themselves came out on paper as 22% less latency for 22%
more of the rounds' cost, which shorter rounds give too.

## Measurements

All are from one 32-core virtual machine with a RAM disk, five nodes, and no link-time optimisation.
They are single runs, or settings switched every 3 s within one run. Latencies are the worst
region's, in ms over the floor, and p99 is that of the median second. The host was slow that day:
0.1.0 did not hold 100,000 writes/s, which it had done before.

The new program in this table has the whole new data path, and not only this change. **It was also
built incrementally, which leaves small functions uninlined, and 0.1.0 was not.** So the ratios
understate it by an unknown amount.

| Writes/s and seconds | Program | µs a write | p50 | p99 | Fast | Memory, GB |
|---|---|---|---|---|---|---|
| 100,000 for 24 | 0.1.0 | 206 | 47 | 176 | 92.6% | 14.6 |
| | New, twice, the second time under `perf` | 185, 181 | 17, 26 | 70, 110 | 98.2%, 97.8% | 14.9, 14.5 |
| 70,000 for 9 | 0.1.0, half an hour apart | 250, 261 | 6.6, 9.1 | 16, 29 | 98.6%, 98.1% | 11.3, 10.6 |
| | New, beside the second of those | 193 | 8.0 | 16 | 98.9% | 11.8 |
| | New, with TLS and a password | 228 | 6.9 | 14 | 98.8% | 11.7 |

Each program ran with its own lab, and the new lab has one thread for each proxy in place of two.
200,000 writes/s were not tried, since 100,000 already kept the machine 72% busy.

At 100,000 writes/s the network threads took about 48 µs a write, against 69 in 0.1.0, where they
also ran the client's sessions. The plan's budget was 28. Sends take 13 µs, receives 4.6 and the
rest of the kernel 2.7, nearly all for Redis connections that carry about two requests a packet. The
other 27 are a flat profile, whose tallest entry is 1 µs. Holding a reply for a round, until its
neighbours are ready, might save 2 µs and was not built.

TLS cost 18% in that one pair of runs, where 10% is the target. Links now read 32 KiB at a time
beneath it. The cipher takes only about 3 µs, and most of the rest is rustls's copies, allocations
and cold state for each small record.

### What each choice gained by itself

These were switched within runs at 70,000 writes/s, on a quiet machine, twice each. The time is that
of network, shard and log threads, and the latencies are of single seconds. The first row of each
group is what the others differ from.

| Setting | µs a write | p50 | p99 | Verdict |
|---|---|---|---|---|
| Threads kept to cores, and split at 70% | 196, 187 | 6.4 to 7.5 | 12 to 27 | |
| Split at 90% | 178, 176 | 6.8 to 8.6 | 16 to 32 | **76%, which was not itself measured.** At 90% a saturated network thread was never split, and the run collapsed. At 82% one stayed at rounds of 2 ms. |
| Not kept to cores | 214, 201 | 5.1 to 6.8 | 8 to 16 | **Kept to cores only on a machine with one node**, where [it halved the median](pacing.md#cores-of-their-own). |
| Slices of 100 µs, by `sched_setattr` | 195, 187 | 6.8 to 9.7 | 12 to 22 | Dropped. |
| The wait for a core counts three times | 185, 185 | 7.7 to 9.4 | 15 to 20 | Dropped. |
| Proxies wake at most every 400 µs | 195, 195 | 6.9 to 10.3 | 14 to 32 | Dropped. |
| Six workers and two runtimes, not kept to cores, split at 90%, rounds of 0.7 ms | 198, 187 | 5.4 to 6.8 | 8 to 14 | Half as many jobs gained nothing clear. |
| Rounds of 0.5 ms | 206, 197 | 4.8 to 5.7 | 10 to 17 | |
| Rounds of 1 ms | 185, 177 | 6.8 to 7.7 | 14 to 18 | `batch_interval_us = 3000` gives this. |
| No second turn to write in a round, and half as many writes to links | 188, 196 | 6.2 to 7.3 | 12 to 15 | Dropped. |

So a millisecond of the median is worth about 10 µs a write at this rate. Keeping threads to cores
lies on the same curve, with a worse tail.

The design as a whole was compared with 0.2.0 only on 14 crowded cores, where latency meant nothing.
At 40,000 writes/s it took 173 µs a write against 207, and the log's thread 8.7 against 15.1. At
10,000 it took 493 against 0.1.0's 563, with the same median. The gateway's shared buffers, fewer
readings of the clock and two allocations a command in place of four were not timed apart. In two
profiles at different rates, fetching a connection's state ahead and the fewer allocations took the
gateway and the allocator from 17% of the network threads' time to 11%.

### Where the median goes

`onetrip_wait_seconds` gave these means at 70,000 writes/s, for a write from eu to a leader in
us-west.

| Stage | Times | ms |
|---|---|---|
| In a socket, until the round has read it | 3 | 1.4 |
| Until the workers have finished | 3 | 1.3 |
| The log | 1 | 0.4 |
| In a link's queue | 2 | 0.6 |
| For the connection's turn; behind earlier replies | 1; 1 | 0.4; 0.35 |
| **In all**, where the generator saw a median of 5.4 | | **4.4** |

The rest is the generator's and the proxies' own ticks, and the wait for the slowest of three
witnesses.

### Where the tail comes from

We logged every round of over 3 ms, with its processor time, faults and switches. These are the
milliseconds a second that all five nodes' threads spent in such rounds.

| Cause | 70,000/s, with the machine 63% busy | 100,000/s, with it 85% busy |
|---|---|---|
| Another thread took the core | 43 | 16,400 |
| The thread woke late, or the host took the core | 38 | 2,700 |
| It ran all that time | 41 | 790 |
| It ran, with page faults | 11 | 1,400 |
| It waited for a lock | 9 | 210 |

So the tail is mostly the wait for a core, and only less work cures it. No function stood out in the
long rounds. Both versions fall off a cliff when the machine is about four fifths busy. We take that
for late writes conflicting, and then costing more by the ordered path.

Both runs at 100,000 writes/s also began with eight seconds at a median of up to 90 ms, between two
dips in the fast share. In two earlier runs, asia or eu ended up leading some shards. We suppose that
a leading node calls itself full, and hands shards to a third region for ten seconds.
`serve/sampler.rs` measures its shard threads against `workers`, though twice as many may run. That
was neither confirmed nor changed.

## Four connections a region

On twenty nodes, p99 was 130 ms over the floor with four connections a region, against 18 with 400.
The new metric showed replies waiting 40 to 60 ms on average behind earlier ones, and each region's
excess was about its own round trip. A read is logged when a command on its tag is pipelined behind
it, up to a round trip later. A gateway that had *forwarded* the read then threw the plain answer
away, and the whole connection waited for the logged copy.

| Option | |
|---|---|
| The owner ties the two copies together, as it does for its own reads | It cannot when the plain answer is already on its way. We estimated that what remains would still stall a busy connection for a fifth of the time. |
| **The plain copy names its origin, and the leader runs it only while that origin is new** | It holds whichever way either copy travels. A forwarded read is longer by its origin. |

| Twenty nodes on 14 crowded cores, at 10,000 writes/s | p50 | p99 |
|---|---|---|
| 400 connections a region, before | 15 | 50 |
| Four, before | 79 | 181 |
| Four, after | 14 | 54 |

## Wrong guesses

- I took a wake-up for 40 µs of the kernel's time. Most of its cost is in our own code, which wakes
  to cold caches. One shard thread ran for 59% of its time where two with the same work took 81%.
- That overhead also made spread jobs look too large to share a thread again. A leading node stayed
  on ten threads and 4.4 cores, where another run had five and 3.1. Plans now leave it out.
- I counted a job's time by the clock, so that a thread which loses its core would get help. On full
  cores that gave six threads at 30% each. [Only half of it counts
  now](cost-of-the-workers.md).
- I expected the log's `fallocate` and first touches of huge pages to be the tail. The log had next
  to no long rounds.
- I expected one pacer to halve the median. But a request now completes on a worker, and not on the
  thread that read the answer, which costs one more round.
