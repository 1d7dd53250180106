# Why fsyncs took 50 to 100 ms

At 50,000 writes/s and above, p99 was tens to hundreds of milliseconds over the floor, always in the
seconds in which a store flushed or compacted. We blamed the bytes that those write, and tuned for
that, with little to show.

| Remedy for the wrong cause | Result |
|---|---|
| Direct IO for flushes and compactions | No better tail. Dropped. |
| RocksDB's self-tuning rate limit (3d897ab) | p99 101 ms at 50,000/s. At 100,000/s apply batches stopped. Removed. |
| A fixed limit of 600 MB/s a machine, and each flush due at a random size | Half as many fsyncs over 50 ms; no gain at 100,000/s. Kept. |
| LZ4 in the log and the tables | 15% fewer bytes for 5 µs a write. Dropped: real values may not compress. |

## The cause

We should have left the server out of it sooner. Five threads each appended 28 kB and synced, every
500 µs, while a sixth wrote files of 128 MB. Four seconds each, on the development machine (ext4,
mounted with `discard`):

| The log's file | The sixth thread | median, µs | slowest, ms | over 10 ms | processor time, µs |
|---|---|---|---|---|---|
| reserved with `fallocate` | 600 MB/s | 744 | 2.7 | 0 | 128 |
| the same, direct IO | 600 MB/s | 678 | 2.2 | 0 | 113 |
| written before, direct IO | 600 MB/s | 330 | 1.5 | 0 | 68 |
| the same | flat out, 814 MB/s | 640 | 2.4 | 0 | 71 |
| the same | 300 MB/s, **and deletes each file** | 311 | 29.7 | 10 | 78 |

Writing does little harm. *Deleting* does: the disk is told of every freed block, takes 30 ms over
128 MB, and serves nothing meanwhile. A compaction ends by deleting several such files.

## Freeing space slowly

- *RocksDB's own delete scheduler* spaces files out, but its C interface can't make the pieces
  smaller than 64 MB. Not built.
- *Mount without `discard`.* Right for an operator, but not ours to choose.
- **Keep a handle on every large file, and shorten it by 1 MB at a time once it has lost its name**
  (`storage/src/delete_scheduler.rs`). It needs nothing from RocksDB or raft-engine, serves both,
  and a crash frees the rest. Built.

In a block trace of 20 s at 100,000 writes/s afterwards, with 2 GB discarded, the slowest request
took 10 ms. Of one node's 14,388 fsyncs, 3 took over 10 ms. It brought one bug: raft-engine may
still be reading a file that it has deleted ([bugs.md](bugs.md)).

## A cheaper fsync, and what it cost

The same table shows that direct IO pays most on blocks that were written before, and then halves
both the wait and the processor time. An old log reuses its files, so it has that. For a young one
we built a thread that filled the next file with zeros (8b9e9fb), and on the development machine the
median write came 0.7 ms sooner, with p99 within 7 ms of the floor.

Then we ran it on fresh machines of another kind, and p99 was 100 to 900 ms over in most runs. Four
alternate runs of each there, at 50,000/s for 12 s, in ms over the floor in the worst region:

| | p50 | p99 | MB/s to the disk |
|---|---|---|---|
| direct IO, files filled in advance | 9.6, 6.0, 4.6, 4.8 | 384, 13, 35, 143 | 350 to 720 |
| **direct IO alone** | 5.8, 5.4, 5.3, 4.9 | 15, 12, 14, 12 | 230 to 560 |
| through the page cache | 7.2, 7.2, 5.3, 5.1 | 20, 40, 11, 17 | 230 to 510 |

That disk takes 2.4 GB/s for a second, but stalls after some seconds of half a gigabyte. The number
that matters is p99, so the filling was removed (d170d30), and with it our best medians. Our [first
judgement](write-ahead-log.md) of it had been right.

Direct IO has a price too: a follower that is far behind is served from the disk rather than the
page cache. We underrated that. Its entries lie scattered, one read each, and the leader's thread
waited for up to 24,000 of them, fell silent and was deposed. Then it was the one behind, and
stalled its successor. Counting reads instead of bytes would only have slowed the catching up, so
**other threads now fetch each page** while the leader carries on (`storage/src/log/reader.rs`). In
the check that had shown stalls of 1 to 7.6 s after most pauses, the same sampling then found none.

A fetch that fails may only have been overtaken by a compaction. At first it looked again after 200
ms, which let a timer decide whether a disk was damaged. Waiting for the writer's batch would have
tied the readers to a disk that may be stalled. Instead each batch changes the replica's record
before it deletes the entries, so one look suffices. And after a restart, the leader still read one
entry for each term that Raft asked about. It now finds where the terms begin by bisection when the
log opens (`replica/raft/terms.rs`). The only wait that is left is for at most 32 entries, by a
voter that catches a candidate up.

## The disk's own limit

Long runs at 100,000/s broke down after about ten seconds, and an experiment's second load sometimes
had a tail. In a trace, all five nodes' fsyncs slowed at once, and the disk finished a seventh as
many flushes. So we left the server out again: five threads appended 256 kB and synced, at 668 MB/s
together.

| Seconds | MB/s | slowest write of each second, ms |
|---|---|---|
| 0 to 24 | 668 | 2 to 7 |
| 25 to 39 | 315 to 413, and once 557 | 45 to 57 in half of them |

The disk takes a burst of about 17 GB, and then 380 MB/s. Five nodes on it write 6 to 7.5 kB for
each write, which is just under that at 50,000/s and twice it at 100,000/s, and creating the players
for one load has used 10 GB of the burst already. The first table of this page has what we tried for
the bytes. The largest saving left is to write a body once for witness and log, which we estimate at
a fifth and have not built. A node with a disk of its own writes a fifth as much.

## Sharing a slow disk

A block trace at 100,000/s showed what the limit looks like before it bites for good: spells of a
second or so in which every request takes five to ten times as long. In them flushes and compactions
went on at 220 to 400 MB/s, while the logs, which needed 430, got 110 to 360. A log that was behind
wrote its backlog in pieces of 128 kB, one after another: 110 waits in one commit.

| Remedy | Result |
|---|---|
| LZ4 in the log alone, at three levels on three nodes of one run | About a tenth fewer bytes for some 2 µs a write on each node, or no fewer. Dropped again. |
| **Leave blob garbage until there are eight write buffers of it** (`store/garbage.rs`) | One node's compactions wrote 114 B a write instead of 288, and its blobs took 2.7 GB instead of 2.4. Collecting at 80% garbage wrote 210. Kept; a store with more garbage than that collects as before. |
| Lower RocksDB's rate limit while fsyncs are slow | Its C interface can't change the limit. Not built. |
| **Flush and compact in the idle IO class, unless behind** (`store/io_priority.rs`) | Set by hand, in runs of 24 s: worst p99 12 with it, 470 without, then 575 with and over 1,000 without, as the burst ran out. Kept. It needs `mq-deadline` or `bfq`. |
| Hold the pieces back, and write them at once at the sync (a6e4e62) | Removed at 6c18c2d: [a power cut could tear a piece that is not the last](bugs.md). |
| **Pieces of 1 MB, each synced** | Kept. Reading one entry back may now mean reading 1 MB; we did not measure what that costs a restart or a follower that is far behind. |

| 100,000/s on the disk; single runs, most after a rest | seconds | kB a write | worst region's p99 | refused |
|---|---|---|---|---|
| Before (e2be4e5), with a profiler for 3 s | 14 | 7.1 | 416 | 0 |
| the same, none | 30 | | 21 | 0 |
| With the cheaper allocations | 70 | 8.1 | refused: it broke down at 47 s and took 20 s to recover | 1,948,601, and 317 unknown |
| With lazy collection | 24, three runs | 6.4 | 454, 395, 470 | 0, 228, 0 |
| With the idle class, and pieces held back | 60 | 6.6 | 448 or refused: seven bad seconds from 41 s, and under 35 in all the others | 24,014 |
| At 2033bf2; at 6c18c2d | 30; 30 | 6.3; 6.5 | 14; 11 | 0; 0 |
| At dac2908, an hour later, after rests of up to five minutes | 30, four runs | 6.3 | 209, 619, 180, 560 | 0, 40,119, 0, 2,006 |
| the same on a RAM disk | 30 | | 10 | 0 |

We had taken the two good runs for a cure. But just after the four bad ones, the probe with no
server still got only 19 GB and then 420 MB/s, and the players and half a minute of load are about
30 GB. So 100,000/s holds for half a minute at best. The logs alone write 430 MB/s, which is all
that this disk gives once its burst is spent. Writing a body once for witness and log would leave
about 5.5 kB a write, still too much. We did not build it: an entry would then depend on a record
that is freed long before it.
