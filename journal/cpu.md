# Processor time and the tail, with everything on one machine

The targets, on one 32-core machine that also runs the proxies and the generator: 100,000 writes/s at 150 µs of server
CPU a write with p99 within 25 ms of the floor; and p50 within 3 ms, p99 within 10 ms, at 50,000/s and below.
[baseline.md](baseline.md) has where we started and where we ended.

    onetrip-lab up --dir .lab/a &
    onetrip-lab bench --cluster .lab/a/cluster.json --rate 100000 --seconds 16 --timeline

**All figures are single runs of 10 to 20 s on a virtual machine that other jobs were using too**, by 0 to 10 cores and
sometimes the disk. The same build varied by 20%, and its p99 by far more. Latencies are us-east's, whose floor is 90 ms.
Time by thread comes from `/proc/PID/task/*/schedstat`; fsync times from `onetrip`'s `/metrics`.

## Where the time goes

At 100,000 writes/s, summed over five nodes: network threads 62 µs a write, shard threads 60, storing checkpoints 12,
the log 8, flushes 6, and compaction 10 to 20 while it runs. The profile is flat: a third is system calls, and no
function of ours is over 1.2%. Much of the cost is by the wake-up and not by the write, so a write costs far more at
50,000/s (230 to 310 µs) than at 100,000/s.

## Processor time

| Option | writes/s | µs a write | p50 | Verdict |
|---|---|---|---|---|
| 3 workers, 2 network threads (an equal share of the cores) | 100,000 | | | A worker was 96% busy, and the run never finished. |
| 6 and 4; slots of 200, 250 and 500 µs | 100,000 | 195 | 96.7 | **Kept.** One node leads every shard. |
| the same, slots about three times as long (and direct IO, below) | 100,000 | 167 | 102.5 | **Kept under heavy load only.** |
| 4 and 3, slots three times as long | 100,000 | 161 | 99.3 | Far less waiting for a core, but a worker was 79% busy: no room for a failover. |
| 6 and 4, slots as configured | 50,000 | 309 | 94.0 | Kept. |
| the same, slots three times as long | 50,000 | 235 | 96.5 | Too slow for the p50 target. |
| the same, slots of 120, 150 and 300 µs | 50,000 | 280 | 94.5 | No gain in latency. |
| thin LTO, one codegen unit, RocksDB on mimalloc | 100,000 | 175 against 160 | 103 against 107 | No gain that we could see, and a slower build. |

- **Slots follow the rate of stored cells.** They first followed how busy the machine was (9c18894). That can't tell
  the two loads apart: batches grow by themselves, so the machine was 67% busy at 50,000/s and 73% at 100,000/s. The
  thresholds were chosen to lie between those two rates of the reference workload; they are a policy, not a law.
- **Short turns** (`sched_setattr`) and **`strict_bytes_per_sync`** were tried together, once: p99 124 ms with them and
  284 without, at 50,000/s. That is within the noise. They are kept because they cost nothing.
- **A wrong guess:** clearing fresh pages had looked like 15 to 20% on an overloaded machine. Here it was 2%.
  A longer mimalloc purge delay was tried only on a host that stole up to 15 of the 32 cores, so we learned nothing.

## The tail is the disk

Between flushes, p99 is 96 to 101 ms at 50,000/s, and 99 to 113 ms in the best seconds at 100,000/s. While the store
flushes or compacts, some of the log's fsyncs take 50 to 100 ms instead of under one. The five nodes share a disk that
writes 1.4 GB/s at best. At 100,000/s their logs alone take 520 MB/s of it, since each value is written twice, as a
witness record and as an entry. We did not find out what makes the stalls that particular length.

| Option | Result |
|---|---|
| Direct IO for flushes and compactions | No better tail, and compaction slept 13,000 times a second, presumably reading blobs one by one. Dropped. |
| RocksDB's self-tuning rate limit (3d897ab) | p99 101 ms at 50,000/s, our best. At 100,000/s checkpoints stopped, and the log spent 16 µs a write copying entries that it could not drop. Removed. |
| A fixed limit of 600 MB/s a machine, and each flush due at a random size | Fsyncs over 50 ms on one node, a run at 50,000/s: 17 and 19, against 38 to 52 before; more took 10 to 50 ms. No gain at 100,000/s (p99 163 with the limit, 143 without). **Kept**, on weak evidence. |
| Compaction after 8 files instead of 4 | Kept, for fewer bytes written. Not measured by itself. |
| LZ4 in the log and the tables | About 15% fewer bytes, for about 5 µs a write. Dropped: real values may not compress. |

A large group commit is also written as batches of 64 KB now, because raft-engine reads a whole batch to return one
entry. The effect on a follower's catching up was not measured.

## What to try next

1. Let a follower's log entry refer to the witness record that it already holds. That removes up to a third of the disk's load.
2. Run the shards that a node only follows on fewer threads, and keep a link's reader and writer with its shards.
3. Measure on a quiet machine with a disk for each node, to separate our tail from the lab's.
