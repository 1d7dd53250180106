# The bad seconds at 100,000 writes a second

**A node that was working off a bulk load took its own disk for hung, and handed off all its
shards.** With that fixed, p99 over the floor was 8 to 17 ms in fourteen runs of
`scripts/bench-in-ram 100000 24`. Before, it was 37 to 941 ms in six.

## The problem

In [three runs of 0.3.0](cost-of-0.3.0.md), p99 was 334, 109 and 15 ms, though it was 11.5 in the
median second. We suspected a backlog while a node adds threads, handoffs, a cold leader, tables
that double, and flushes.

## How we found it

We ran 0.3.0, built without link-time optimisation, six times on an idle virtual machine with 32 AMD
EPYC cores. Each second we read every node's metrics and every thread's time.

| p99, ms | Who led, from the start of the warm-up | The store's busiest thread | Memory, GB |
|---|---|---|---|
| 37 | us-east and us-west, 16 shards each, throughout | 27% | 11.5 |
| 120 | us-west's shards went to eu, then to us-east, and were back after 15 s | 88% | 14.4 |
| 132 | us-east's went to us-west, and were back after 15 s | 72% | 14.5 |
| 311 | us-west's went to us-east, and 7 s later most went to eu | 100% | 14.8 |
| 390 | All went to eu for 6 s | 87% | 15.0 |
| 941 | us-west's went to sa, and 7 s later all went to us-west | 84% | 15.3 |

No node called itself slow. A smaller lab with as many players showed the rest in its logs. RocksDB
said that it was stopping writes, with three buffers waiting for a flush. One second later the node
called itself stalled, and 0.3 s after that it handed off every shard.

The generator first creates 700,000 players as fast as it can. That outruns the flushes, which had
120 MB/s on a machine with five nodes. So every node falls behind, one after another stops writes,
and the shards flee to whichever has yet to stop. A node that has stalled is then given its shards
back slowly, on purpose. Any bulk load or restore could do this to a real cluster.

## The options

| Option | |
|---|---|
| Let the generator wait for the stores | It hides the fault from the benchmark alone. |
| Leave the store out of the test for a hung disk | A flush that hangs by itself would go unnoticed until the tails were full. |
| More write buffers | It takes memory, and only a larger load is needed to fill them. |
| **A write is stuck only while no flush or compaction writes anything** | RocksDB's rate limiter already counts those bytes. |
| **A store that is behind has the whole machine's write limit** | It shortens the backlog where nodes share a machine. At 200,000 writes a second, flushes alone take an estimated 90 MB/s a node. |

The last two were built together, and not timed apart. No shard moved in any of sixteen later runs,
whose figures are in [profile-guided-build](profile-guided-build.md#what-the-kept-profile-gains) and
[network-threads](network-threads.md). Those were of later code, with link-time optimisation, and on
another machine of the same kind, so only the absence of handoffs compares with the table above.

## A wrong guess

On the machine where we work, a run had bad seconds every 6.5 s, and tokens were kept for 6. That
looked like their sweep. But the generator's own kernel calls slowed as much, and an unrelated
program that only chases pointers took twice as long for 2 s in every 6.5. We did not find what
does that. On the idle machine the same program was steady, so it was not the cause there.

## 200,000 writes a second

These are single runs of f460aeb1 with a profile, before the work on the shard threads.

| Writes a second | µs a write | p50, p99 over the floor, ms | Refused | Idle | Memory, GB |
|---|---|---|---|---|---|
| 160,000 | 108 | 14, 44 | 0 | 21 to 26% | 21.2 |
| 200,000 | 98 | 499; 11,747 | 1,522,765 | 14 to 19% | 26.5 |

**The target is missed.** No shard or network thread ran for more than about half of its time.
Input waited 7 to 14 ms in sockets from the start, so they were waiting for cores, of which the
generator took six to eight. The collapse began when the log's waits rose from 5 ms to between 30
and 200, and its writer or its purger ran for up to 89% of a second. We do not know why. Purges of a
log that the store has yet to catch up with, and first touches of the RAM disk's memory, are both
candidates. A flush also has only one thread, which was full at times at every rate.
