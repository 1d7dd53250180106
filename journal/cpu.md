# Processor time, with everything on one machine

The targets, on one 32-core machine that also runs the proxies and the generator: 100,000 writes/s at 150 µs of server
CPU a write with p99 within 25 ms of the floor; and p50 within 3 ms, p99 within 10 ms, at 50,000/s.
[baseline.md](baseline.md) has where we started and where we ended, [cores.md](cores.md) the largest gain, and [disk-stalls.md](disk-stalls.md) the disk's part.

    onetrip-lab up --dir .lab/a &
    onetrip-lab bench --cluster .lab/a/cluster.json --rate 100000 --seconds 16 --timeline

**Unless said otherwise, figures are single runs of 10 to 20 s on a virtual machine that other jobs were using too.** The same
build varied by 20%, and its p99 by far more. Latencies are us-east's, whose floor is 90 ms. Time by thread comes from
`/proc/PID/task/*/schedstat`.

## Where the time goes

At 100,000 writes/s, summed over five nodes: network threads 64 µs a write (25 of them in the kernel), shard threads 59, storing
checkpoints 12, the log 9, flushes 5, and compaction up to 21 while it runs. The profile is flat, and its tallest entries are places
where cold memory is first touched. A wake-up costs about 17 µs, so a write costs far more at 50,000/s than at 100,000/s.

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

**Slots are now 150, 150 and 350 µs**, and stretch to four times that. They cost processor time at half load, where there is some to spare, and
none at the peak, which is what machines are bought for. **That is wrong for a small node**, which is full long before it stores enough cells
for its slots to stretch: twenty one-core nodes had p99 62 to 146 over at 42,000/s, and 12 to 27 at 45,000/s with slots of 500, 500 and 1000.
Until the defaults follow the number of cores, set them so on such nodes.

**Slots follow the rate of stored cells.** They first followed how busy the machine was (9c18894). That can't tell the two loads
apart: batches grow by themselves, so the machine was 67% busy at 50,000/s and 73% at 100,000/s. The thresholds were chosen to lie
between those two rates of the reference workload; they are a policy, not a law.

## How many threads to wake

A node needs all its threads on the day that it leads, but a follower's six workers woke 17,000 times a second to do half a core's work.

- *Fewer threads.* Two network threads instead of four saved 1.7 cores at 50,000/s, but would cap the gateway.
- *Move shards and connections between threads.* Messages in the old queue would have to be kept in order with the new, and a TLS
  connection can't simply change runtimes. Not built.
- **Keep the queues and the runtimes, and let one thread visit several** (`pacing/src/crew.rs`). Nothing moves, so nothing can be
  reordered. A thread that is stuck is noticed within 20 ms, and everyone is called back. Built.

| At 50,000/s | a follower's workers: cores | wake-ups a second | µs a write, all nodes |
|---|---|---|---|
| a thread for each desk | 0.7 to 1.1 | 17,000 | 335, 323 |
| crews | 0.3 to 0.6 | 2,700 to 4,100 | 258, 244; 281 at a later commit |

The median did not move. On another kind of machine, with slower cores, the same change saved 5% at most: 309 to 323 µs before,
307 to 318 after, while its host was taking cores away.

## Smaller things

| Option | Result |
|---|---|
| Pending requests in a queue instead of a tree; all shards close their entries on one grid; no BBR on the lab's sockets | Kept. Not measured one by one. |
| jemalloc, for RocksDB too, with huge pages (three alternate runs) | 297 to 310 µs against 274 to 317 at 50,000/s; 179 to 215 against 185 to 223 at 100,000/s. Within the noise. Dropped. |
| Fat LTO, and RocksDB on mimalloc (three runs) | 278 to 294 µs against 307 to 318. A gain, but the build took 3.7 minutes, and every test binary would. Not kept at first. |
| No LTO, thin, and **fat with one code unit** (three runs each, and a fourth that the host spoiled) | 250 to 284 µs, 242 to 245, and 223 to 231. Kept; `./test` takes three minutes longer. |
| Short turns (`sched_setattr`) | Within the noise. Kept, since it costs nothing. |
| Probe only the nearest replicas for a read | Not built: perhaps 3%, and a dead one would hold up reads and the writes behind them. |

**A wrong guess:** clearing fresh pages had looked like 15 to 20% on an overloaded machine. It was 2%.

## What is left in the median

At 50,000/s a read is 1.8 to 2.3 ms over the floor: seven waits for a slot, and the lab's own four. A write adds the slowest of three
fsyncs and two more waits, and is 2.5 to 3.5 over.
