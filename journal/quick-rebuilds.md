# Copying a cold store quickly, from nearby, and without starting again

## The problem

A node of the studio holds 190 GB. 0.1.0 copied it from each shard's leader at 64 MB/s at most, and
moved one shard at a time. With the limit raised, a cold store still gave 85 MB/s, since RocksDB
reads each large value by itself. Any election began a copy again. And a slow copy kept all the log
and all the overwritten values of its time, which once filled a leader's disk.

## What we measured

Three regions with their delays on one machine, 32 shards, 1.6 million keys of 730 bytes loaded in
random order (1.2 GB), 3,000 writes a second at first, and the stores dropped from the page cache
every two seconds. Rates had their defaults. When idle, the one disk read 1.9 GB/s and wrote 850
MB/s. Other work kept the machine's load between 45 and 130, so each figure is one rough run. The
runs marked with a star had a higher priority than that work, and 0.1.0's did not, which flatters
the gain.

| Build | `verify` | Rebuild, 1.2 GB | Add a node, 0.6 GB |
|---|---|---|---|
| 0.1.0 | 36.9 s | 25.1 s | 49.9 s, from another region |
| Reading ahead, pulling, adaptive rates, 8 moves at once (*) | 6.2 s | 10.3 s | 8.2 s, from the neighbour |
| Also flushes side by side, the whole write limit, and more joins at once (*) | | 8.3 s | 17.8 s: see the wrong guesses |
| Also prompt acknowledgements (*) | | **5.7 s**, 420 MB/s at length | **4.1 s** |

Two or three seconds of each time are the node's start and the changes of voters. We could not
separate the gains within a row, except that `verify` shows reading ahead alone. We have not run a real
long link, values that compress, or the full size.

We have not shown that players' p99 rises by 10 ms at most. In the last run, writes to cold keys had
a median of 73.4 ms and a p99 of 211 alone, 74.7 and 290 during the rebuild, and 73.2 and 205 while
the node was added. All the nodes shared the one disk.

## The walk

| Option | Outcome |
|---|---|
| Walk the names, and fetch values by `MultiGet` | Not built. RocksDB's source shows that it still makes one read for each value, unless it has io_uring. |
| Buffers of our own for each file | Not built. It saves system calls, but a reused file descriptor would give wrong bytes. |
| **Hints to the kernel for each file** | Chosen. Every file is sorted, so a walk is many sequential reads, and a wrong hint is harmless. |

## Resuming

Keeping the source's frozen cells for a while would survive only a broken connection. Installing
cells of mixed ages and replaying the log over them would leave a replica that is wrong for a time.
**We bring the copied part up to date instead**: the log names the keys that have changed, and the
source sends those again. Any replica can do that. Doing it every two seconds also bounds the log
and the garbage that a copy holds, so the turns for large shards and the 64 allowances on a full
disk could go. We did not repeat the run on a disk of 1 GB.

## Filling

Ingesting table files would skip the write buffer, but would put large values inline, to be
rewritten later. We kept the write buffer. One flush thread took 3.3 s of processor time for 1.3 GB,
and zstd adds to that, so up to four flushes now run side by side during a copy.

## Wrong guesses

- Keeping a broken copy's log for five more seconds failed an existing test, since followers kept it
  five seconds longer than the leader. The leader now tells them when it needs nothing.
- In a model of a link with a round trip of 150 ms, our first pace kept a queue of over 10 ms for
  1.7% of the time. Growing more slowly near the last full rate made that 0.9%, at 81% of the link.
- One copy within a region stayed at 39 MB/s, below the least rate for the disk, so the link's pace
  had backed off. We put that down to delayed acknowledgements. The receiver now acknowledges at
  once, and a link within a region gets at least 256 MB/s.

## Review

We twice rebuilt a node of five under mixed commands, with transactions, tokens and expiry, and
restarted the receiver, the source or the leader every few seconds. The copies resumed 25 times, none
began anew for want of log, and `verify` agreed. The rebuild that once never ended, with 16,000 writes
a second offered, was whole after 81 s with 32 snapshots for 32 shards. We found no fault. We did not
cut the power during a copy, or resume one after `trust-disks` had given up committed entries.

## On busy machines

[A later pace](pace-of-copies.md) has replaced the rule of this section.

In [the trial at full size](where-the-time-goes.md#the-full-size), an emptied node took in 9 MB/s. That is twice a link's
least rate, and its shards' nearest replicas were on two nodes. Pings there varied from 7 ms at the median to 95, and any
delay of 4 ms counted as a queue of the copy's own making.

The table has the share of a link of 125 MB/s that a model used with that jitter, when each delay lasted 50, 150 or 400 ms.

| Rule | Used, % | Why not |
|---|---|---|
| A fixed tolerance of 4 ms | 4, 5, 19 | |
| Four times the median change between periods | 81, 8, 19 | Jitter that outlasts a period has a median change of zero. |
| Double the tolerance when a delay comes below the full rate | 81, 82, 78 | The first overshoot inflates that rate. On a clean link of 150 ms, the queue was over 10 ms for 5% of the time, from 0.8%. |
| **Widen it when a delay comes below the rate of the last one, and otherwise narrow it** | 65, 71, 68 | Chosen. Clean links behave as before. |

Under that jitter the copy's own queue is over 10 ms for a fifth of the time, which is the price. Two more changes are
unmeasured. A sender sleeps on its own thread, since the runtime's timers fire only once a round, and it sent 32 kB each
time. And a busy cluster of ten nodes or more deals a node's copies over all regions.

## Tables in place of write buffers

With the pace out of the way, the receiver stood still for 13 s of 24 while one thread merged its flushed files. These are
single runs with 100,000 players of 50 JSON keys, which is 3.7 GB or 1.1 GB of store, on eight cores that others also used.

| | Whole after | The receiver's processor time | Written | Store |
|---|---|---|---|---|
| Through the write buffers | 23.7 s | 47 s | 4.1 GB | 1.25 GB |
| **Straight into tables of the last level** | 8.2 s | 14 s | 1.1 GB | 1.02 GB |

Large values still go through the write buffer, to reach blob files. A table lands in the last level only if no file or
running compaction spans its range, so compactions now end a file with each replica, and a table waits for a merge of flushed
files. A node with over 128 replicas does neither. We did not try subcompactions, which would spread the old work over more
threads and save none of it.

## Room for the copies

Two nodes fell behind in a bulk load with 16 GB stored and 7 GB free. Each began eight copies, filled its disk, gave them all up
and began again. A copy now takes as many of the eight turns as its old replica's size takes of the room. That size is too low if the
shard has grown much, so after a disk has filled, copies go one at a time for ten minutes. Deleting the old cells first would
need no room, but they may be the only ones left after further failures.
