# Six times more data than memory, at the peak rate

## The question for five machines

Forty machines with full disks [completed 133,000 of 600,000 writes a
second](forty-machines-at-0.4.0.md#full-disks-and-little-memory). What uses a leader's cores, memory
and disk at that load, and do the remedies hold? One machine cannot say, since each node needs its own
disk, 12 GB of store and a limit on its page cache. Five machines, one a region, give each node the same
data and load as it had among forty.

Every figure below is from a single run on 8-core virtual machines, built without link-time
optimisation. Each node was confined to 3,300 MB, and `memory_mb` was left at its default.

    scripts/trial --rate 75000 --preload 550000 --keys 50 --values json --set 'shards = 8' \
      --set 'once_ttl_s = 600' ... -- --preloaded trial --players 525000 --cold-players 25000

## The causes

We had blamed cold reads, and that was wrong. The unchanged build ran every write from 20 s after a
cold start, with 8,500 cold requests a second at one leader.

**A follower's window shrank with the number of nodes.** The links' share of memory was divided by
forty, which left each shard 0.5 MB in flight. At 150 ms that is 3.3 MB/s, and the bulk load ran at
3.1 MB/s a shard. By our estimate the peak needs over 4. So asia and sa fell behind, and were sent
snapshots, which they staged beside their old cells. That is why their stores nearly doubled. We
inferred this from the records of the forty, since five nodes cannot show it. The share is now divided
by the number of other regions.

| Window of a shard | Machines | Loading 550,000 players a node |
|---|---|---|
| 0.5 MB | 40 | 818 s |
| 1.5 MB | 5 | 393 s |
| 1.9 MB, and the other changes below | 5 | 268 s |

**The disk guard refused writes with 10 GB free.** It reserved a sixteenth of the file system, or the
whole store if that was less. These file systems claim 270 GB and have 24. From second 50 on forty
machines, and from second 118 on five, shards counted as full. That set off compactions of the whole
store. No log was kept for rebuilds either, so 41 snapshots came too late and were sent again.
Snapshots themselves ignored the guard, which is probably how a disk filled. The reserve now goes by the
store alone, and a copy stops short of it. Nodes then served down to about 2 GB free.

**A compaction made its node call itself slow.** Compactions have the lowest priority, and take every
idle core. A node counted that as load, and inferred waits of 80 to 160 ms, while the waits that it
measured for its workers did not change. Their time now counts as idle. Before, one leader handed off
three times in 90 s. Afterwards each of the two did so once in 430 s, and we do not know why.

**A rebuild was copied from the busiest node,** because that was the nearest. The leader in us-east then
lost all its shards for the whole rebuild, and each of three other regions had over 115,000 requests
refused. The node had 19 GB of store again after 279 s, with no wrong answer. Full nodes now come last
among the sources outside the region.

**Garbage outran its sweep.** Values stayed in the tables only until the last level. Packs of tokens live
long enough to get there, and then all die. After 13 minutes of load, blob files held 4 GB of garbage,
and that was still rising. The sweep took 400 s of processor time in 330 s. An overwritten store now
keeps values under 32 KiB in its tables for good, and a sweep begins at a fifth of the live data in place
of a seventh. A separate column family for tokens would be more exact, but is a new stored form. **We
have not run the new rule for long enough to show its gain,** nor on a large store, where larger tables
will mean more compaction.

## What is not solved

- **What else holds a leader's memory.** Beside caches and tokens, a follower has about 850 MB, of which
  RocksDB has 310. A leader has 1,150 to 1,250 MB after a restart, but 1,500 to 1,600 if the same process
  took the bulk load. Tokens grow to 450 MB, and the caches get what is left of 2,060. That was 440 to
  550 MB after a restart, with 1,000 to 2,000 cold requests a second. Without one it was 283 MB after
  seven minutes, and falling. Having the allocator return memory at once changed little on a follower.
  Our one heap profile was taken during a shutdown, and showed nothing.
- **A cold start is not settled in 10 s.** asia had requests refused for about 40 s.
- No run lasted 15 minutes in one piece, and none an hour.
