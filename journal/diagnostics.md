# Finding what is slow, and a disk that fills

## Slow scripts, hot keys and big keys

An operator who tried 0.1.0 made each of these raise a region's p99 by up to 230 ms, and found it
named nowhere.

A gateway sees only how long a command waited, and everything behind a slow script waits. So the
samples are taken where commands run, in the leaders' executors, and any node gathers them for the
whole cluster.

| Sampling | Why not, or why |
|---|---|
| One command in 64 | A quiet cluster would show nothing for minutes. |
| One each few milliseconds | It favours the first command of each round. |
| **All at first, and half as many after each 32 samples, anew each second** | It is unbiased, exact when quiet, and takes about 350 samples a second from a thread that runs 60,000 commands. |

A command that is not sampled costs one random number and two comparisons. Costly commands and large
values are always noted, since one run of those matters. A cheap command is never called slow, even
if its thread was kept off the processor. On a crowded machine those would fill the slow log.

Keys' sizes are not stored, since that would make each `HSET` rewrite its header. The samples name
candidates, and `onetrip top` then measures those with `MEMORY USAGE`.

## A disk that fills

Two of three regions used to exit 70 ms apart.

Refusing writes as soon as any replica's disk is nearly full would let one machine stop its shards,
which no other fault of a minority can. So writes are refused only when no majority has room. Until
then a node that is about to run out holds its log, and so counts as stalled, like one whose disk
hangs. That needed no new rule in the protocol.

The refusal is `TRYAGAIN`, and not Redis's `OOM`. The gateway cannot know whether a send repeats a
write that was applied, and a final error would tell the caller that it was not.

## Review

The first test only made a node believe that its disk was full. Filling real file systems of 200 MB
to 2 GB showed two faults that it could not.

**Deleting made no room.** With writes refused, RocksDB never had a reason to compact. Two minutes
after three quarters of the keys were deleted, and after a `FLUSHALL` too, the store had not shrunk.
A node now compacts its store while writes are refused, for at most a fifth of the time. Writes came
back within 10 s of the deletions on one node, and within 30 s on five that shared a disk.

**A compaction ended the node.** Values under 512 bytes are in the tables, so one compaction wrote
over twice the reserve. We first made the files a quarter of their size on a small disk, so that
the usual compaction fits. The nodes held more data, but still exited in three runs of three.
RocksDB can put off a compaction that would not fit, and it is now told the free space ten times a
second. With both changes no node exited in four runs, and a node alone filled about 70% of its disk
with data. Smaller files stay, or compactions would be put off for good.

Three more came from reading. The reserve grew with the log, which no compaction copies, so a long
feed could raise a false alarm. It was less than the tenth of a large store that a sweep copies. And
before an upgrade is finalized no node hears of the others' disks, so all could hold their logs.
