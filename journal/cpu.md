# Processor time, with everything on one machine

*The slots, crews and allocator described here were removed, and [pacing.md](pacing.md) says why.*

The targets, on one 32-core machine that also runs the proxies and the generator: 100,000 writes/s
at 150 µs of server CPU a write with p99 within 25 ms of the floor; and p50 within 3 ms, p99 within
10 ms, at 50,000/s. [baseline.md](baseline.md) has where we started and where we ended,
[cores.md](cores.md) the largest gain, and [disk-stalls.md](disk-stalls.md) the disk's part.

    onetrip-lab up --dir .lab/a &
    onetrip-lab bench --cluster .lab/a/cluster.json --rate 100000 --seconds 16 --timeline

**Unless said otherwise, figures are single runs of 10 to 20 s on a virtual machine that other jobs
were using too.** The same build varied by 20%, and its p99 by far more. Latencies are us-east's,
whose floor is 90 ms. Time by thread comes from `/proc/PID/task/*/schedstat`.

## Where the time goes

At 100,000 writes/s, summed over five nodes: network threads 64 µs a write (25 of them in the
kernel), shard threads 59, storing apply batches 12, the log 9, flushes 5, and compaction up to 21
while it runs. The profile is flat, and its tallest entries are places where cold memory is first
touched. A wake-up costs about 17 µs, so a write costs far more at 50,000/s than at 100,000/s.

## How long to gather work

| Option | writes/s | µs a write | p50 | Verdict |
|---|---|---|---|---|
| 3 workers, 2 network threads (an equal share of the cores) | 100,000 | | | A worker was 96% busy, and the run never finished. |
| 6 and 4; slots of 200, 250 and 500 µs | 100,000 | 195 | 96.7 | **Threads kept.** One node leads every shard. |
| the same, slots about three times as long | 100,000 | 167 | 102.5 | **Kept under heavy load only.** |
| 4 and 3, slots three times as long | 100,000 | 161 | 99.3 | A worker was 79% busy: no room for a failover. |
| 6 and 4, the first slots | 50,000 | 309 | 94.0 | |
| the same, slots three times as long | 50,000 | 235 | 96.5 | Too slow for the p50 target. |
| slots of 150, 150 and 300 µs, with crews (below) | 50,000 | 306 against 281 | 93.2 against 93.2 | No gain in latency. |
| 120, 150 and 350 µs, once threads kept to their cores | 50,000 | 219 against 217 | 92.6 against 93.1 | On a slower machine, 243 to 282 against 223 to 259, for 0 to 0.5 ms. |

**Slots are now 150, 150 and 350 µs**, and stretch to four times that. They cost processor time at
half load, where there is some to spare, and none at the peak, which is what machines are bought
for. [Small nodes](#small-nodes) needed a second rule.

**Slots follow the rate of stored cells.** They first followed how busy the machine was (9c18894).
That can't tell the two loads apart: batches grow by themselves, so the machine was 67% busy at
50,000/s and 73% at 100,000/s. The thresholds were chosen to lie between those two rates of the
reference workload; they are a policy, not a law.

## How many threads to wake

A node needs all its threads on the day that it leads, but a follower's six workers woke 17,000
times a second to do half a core's work.

- *Fewer threads.* Two network threads instead of four saved 1.7 cores at 50,000/s, but would cap
  the gateway.
- *Move shards and connections between threads.* Messages in the old queue would have to be kept in
  order with the new, and a TLS connection can't simply change runtimes. Not built.
- **Keep the queues and the runtimes, and let one thread visit several** (`pacing/src/crew.rs`).
  Nothing moves, so nothing can be reordered. A thread that is stuck is noticed within 20 ms, and
  everyone is called back. Built.

| At 50,000/s | a follower's workers: cores | wake-ups a second | µs a write, all nodes |
|---|---|---|---|
| a thread for each desk | 0.7 to 1.1 | 17,000 | 335, 323 |
| crews | 0.3 to 0.6 | 2,700 to 4,100 | 258, 244; 281 at a later commit |

The median did not move. On another kind of machine, with slower cores, the same change saved 5% at
most: 309 to 323 µs before, 307 to 318 after, while its host was taking cores away.

## Smaller things

| Option | Result |
|---|---|
| Pending requests in a queue instead of a tree; all shards close their entries on one grid; no BBR on the lab's sockets | Kept. Not measured one by one. |
| jemalloc, for RocksDB too, with huge pages (three alternate runs) | 297 to 310 µs against 274 to 317 at 50,000/s; 179 to 215 against 185 to 223 at 100,000/s. Within the noise. Dropped. |
| Fat LTO, and RocksDB on mimalloc (three runs) | 278 to 294 µs against 307 to 318. A gain, but the build took 3.7 minutes, and every test binary would. Not kept at first. |
| No LTO, thin, and **fat with one code unit** (three runs each, and a fourth that the host spoiled) | 250 to 284 µs, 242 to 245, and 223 to 231. Kept; `./test` takes three minutes longer. |
| Short turns (`sched_setattr`) | Within the noise. Kept, since it costs nothing. |
| Probe only the nearest replicas for a read | Not built: perhaps 3%, and a dead one would hold up reads and the writes behind them. |

**A wrong guess:** clearing fresh pages had looked like 15 to 20% on an overloaded machine. It was
2%.

## Waiting for memory

The flat profile had a pattern after all. mimalloc took about one core in twelve, nearly all of it
in reading the next block of a free list. It uses up a page's free blocks before any that were freed
since, and our pages mix blocks that live a microsecond with blocks that wait for a round trip. So
every small allocation missed the cache. Four changes went in together (single profiles at
100,000/s, in cores over all nodes; the host was also quieter in the second):

| | before | after |
|---|---|---|
| A stack of freed blocks for each thread and size, in front of mimalloc (`server/src/allocator.rs`): its two tallest entries, on network and shard threads | 0.67 | under 0.25 |
| Keys of up to 40 bytes inline; a session's replies and records in a sorted queue instead of a tree; a record keeps its keys' hashes. Shard threads in all | 4.95 | 4.10 |
| µs a write, alternate runs on a RAM disk | 128, 140 | 129, 123 |

So it is a gain of 0 to 12% there. [baseline.md](baseline.md#the-fourth-comparison) has more runs,
with everything else of that day. Huge pages for RocksDB's heap changed nothing (124 µs).

## Small nodes

A one-core node is full long before it stores enough cells for its slots to stretch. When we
shortened them, such a node missed p99 at 10,000/s, and we did not notice for some commits. Scaling
the thresholds by the number of cores would still be blind to a tunnel, a generator or a host that
takes its share. So **slots also stretch, up to eightfold, while the node's cores are over three
quarters busy**, and shrink below 60% (`pacing/src/load.rs`). Busyness alone had failed us before;
it now only adds to the other rule.

| Highest rate with p99 within 25 ms; `scaling`, on the disk unless said | 1 node a region | 2 | 4 |
|---|---|---|---|
| Before the shorter slots (435add0) | 12,166 | 22,000 | 38,000 |
| With them (9ce5764) | under 10,000 | 26,448 | under 36,800 |
| Slots stretch when crowded, and the cheaper allocations | 14,374 | | missed 44,000 by 5 ms |
| The store's threads at nice 5, and [the disk's changes](disk-stalls.md#sharing-a-slow-disk) (93fd09c) | 18,514 | 33,062 | missed 42,000 by 0.6 ms, and 50,000 by 5 |
| [Links with slack](slack.md); flushes at nice 10 (02c48b7) | | 32,198 | missed 50,000 by 21 ms |
| At 6c18c2d | 18,514; 16,000; missed 15,000 | 30,000 | 52,000; missed 44,000 by 6 ms |
| the same, `memory_mb = 4096` | | | 44,000 |
| the same on a RAM disk | | | 59,796; missed 44,000 by 17 ms |
| At 6c18c2d on a RAM disk, all sizes in one run | 17,192 | 29,898 | 59,796 |

Each figure is one run, in steps of 15%, and the same build varies by more than a step. Nice 5 alone
made no difference that we could see (asia 34 over with it, 27 without); it was kept because a flush
on a full core is where the worst seconds were. Three things make four nodes cost more than four
times one:

- **The machine.** With the simulator running on 15 other cores, a single leader's shard thread took
  0.47 of its core instead of 0.35, and missed the 16,000/s that it had just held.
- **The links**, 39 instead of 9 for clients alone.
- **The one disk**, which takes 37,000 writes a second from twenty logs.

In the run that missed by 17 ms it was us-west, and up to 2.8% of writes were not on the fast path.
That is how players look who were created without a home, during an election; we had no logs of that
run.

## What is left in the median

At 50,000/s a read is 1.8 to 2.3 ms over the floor: seven waits for a slot, and the lab's own four.
A write adds the slowest of three fsyncs and two more waits, and is 2.5 to 3.5 over.
