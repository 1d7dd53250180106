# Memory, and players who are not in it

Each figure is from one run on a machine whose cores others took a quarter to a half of. So trust the bytes
and counts more than the times.

## An overloaded leader

Five regions took 25,000 players, then 15,000 writes a second, and then four times that. Each node had a
control group of 3,300 MB. These are the leader's MiB beside its caches and tokens.

| | Steady | Overloaded |
|---|---|---|
| 0.5.0 | 793 | 1,092 |
| With mimalloc 3.7, which has no 4 MiB pages, and with link buffers replaced once mostly unused | 607 | 871 |
| Also with RocksDB's cache sized by its buffers, indexes and filters | 482 | 653 |

A prototype of the second row had reached 632, with blob files. Tables undid that, since their blocks filled
RocksDB's whole share, 290 MiB even on a follower. A heap profile (`MIMALLOC_PROFILE`) showed 104 MiB of
flushed blocks and 180 of read ones, so not caching flushes would not have been enough. A follower went from
515 MiB to 219. The price is that hot values over 4 kB have a quarter of that share, and beyond it are
decompressed from the kernel's cache at each read.

`onetrip_memory_part_bytes` adds up to the resident memory, but its part `other` is a remainder, which was 38
to 42% of that leader. By the profile, more than half of it is blocks that one thread has freed and their
owner has not yet collected.

## What the cache admits

With one queue, each new cell made an old one pay. So a flood of any length emptied the cache. A bulk load of
150,000 players left 860 MiB in it, and now leaves 67. A login added 40 kB, and now adds 1.3.

| Try | What went wrong |
|---|---|
| Remember a first use in a table of single slots | Two cells in one slot that were used in turn never got in, which was 40% in a test. Slots now come in fours, and a full four loses any of them. |
| Count any second read as a second use | A login still added 40 kB, since one command reads its cells more than once. A use now counts only in a later third of a second. |
| Admit everything while the cache is half empty | Not built. Logins would fill that half, at the cost of the kernel's cache. |

## After a restart

| Option | Outcome |
|---|---|
| Save the cache's contents | Not built. It is the quickest, but serves only a clean stop, and an old file would give wrong answers. |
| Save the hot tags, and read all their cells | Not built. That reads 37 kB for the 2 that are wanted. |
| **Save the hot cells' names, and read those in order** | Chosen. The list takes about 3 bytes a name. |

A node with 60,000 active players among 150,000 was restarted from a cold disk, at 20,000 writes a second.

| Requests that waited for the disk | 0 to 2 s | 2 to 4 s | 4 to 6 s | 6 to 24 s |
|---|---|---|---|---|
| With no list | 19,357 | 11,075 | 5,471 | 14,395 |
| With the list of a run of 24 s | 15,704 | 6,730 | 2,493 | 9,665 |

The list was read in about 4 s. Most of the later misses are of players whom so short a run had not used twice.

## A cold login

It is an `MGET` of 49 keys and an `HGETALL`. A read that must go to the disk now takes 12 kB on each side along,
the filters know tags, and six lookups in one tag become one walk. A shard's thread asks the kernel whether a
page is there, and no longer starts the read itself.

| | Disk reads | Processor, ms |
|---|---|---|
| A cold `GET`, with blob files | 1.4 | 0.40 |
| A cold `GET` now | 0.9 | 0.28 to 0.42 |
| A login in a pipeline, with blob files | 8.4 | 5.1 |
| A login in a pipeline now | 1.8 to 2.5 | 3.3 to 3.7 |
| A login in one `MULTI` now | 1.8 to 2.2 | 2.1 to 2.3 |

**The pipeline misses its target of 2 ms, and the store is no longer the reason.** A read is logged, with its reply, as
soon as anything follows it in its tag, even another read. So each such login writes 40 kB to the log of every
region. A client could instead answer the second read only after the first, and send it again if the first ran later.
That is a change to the protocol, which we have not made.

## One node's share, on a machine of its own

A node had 8 cores and a control group of 2,400 MB, and was offered 75,000 writes a second with 290 logins. Its
generator had another machine, and was itself late. The program had all of the above but the walks and the smaller
cache of RocksDB. **It missed.**

| Store | Active players | Writes a second | Processor time a write, µs | Refused |
|---|---|---|---|---|
| 75,000 players | 63,000 | 71,200 | 80 | 6.1 million |
| 750,000 players | 63,000 | 50,900 | 116 | 8.4 million |
| 750,000 players | 262,000 | about 14,000 in its first two minutes | | |

Even the small store left the machine under a core to spare, so a cold start began an overload that did not end. In the
last run the caches had 640 MiB, and the node read 390 MB/s for 14,000 cold requests a second, since each took its neighbours along. Now only
a read for a player whose home is not cached does, which we have not run there. The allocator held
300 to 415 MiB that nothing used, and we have not found why. With small caches and no overload it holds 55, and
neither a quicker purge nor its options for full pages changed that.

## A login as one request

| Option | Outcome |
|---|---|
| Each answer carries the leader's place in its log, and the second read is sent again if it ran first | Not built. A cold `HGETALL` often overtakes a cold `MGET`, so the leader would have to hold reads behind reads, and the forwarder would need the same rule. |
| Send the block outside its line, and its reads apart once anything follows | Not built. A write soon after a login would then hold up the connection for up to a further round trip. |
| Give each read of the block its own limits | Not built. One request could hold a thread for seven times as long. |
| **Send up to seven reads that arrive together as an ordinary block** | Chosen. No message changes. |

On a store of 40,000 players, a pipelined cold login now takes 1.7 ms of processor time and 1.95 disk reads, from 2.5 ms and
2.1. Each is one run of 1,200 logins, on cores of which others took over half.

The price is one `TRYAGAIN` for reads whose replies together are over 8 MB, if a later command of their tag comes in another
round. Seven `GET`s cannot meet that. `--logins` has the simulator's judges of order watch such pipelines.

Two later runs on this machine say little, since others took half of their cores. With 40,000 writes a second offered and 1,500 MB,
a store of 0.8 GB completed 41,000 at 84 µs each, and one of 4.5 GB only 16,000 at 142 µs. The larger had 5 cold requests for a
hundred writes in place of 0.4, since its caches had shrunk to 231 MiB. In a third run a heap profile found 299 MiB in use in a process of
740, so the allocator's slack under overload is what takes the caches' room. That is still open.

A last try of 60 s had six cores, of which others took 44%, and a generator that fell seconds behind. With 262,000 players of three keys,
no logins and the store on a RAM disk, it completed 56,800 of 75,000 writes a second at 68 µs each, and refused 21% of the requests.
Of about 1,400 MiB, `other` had 14 to 16% and `allocator` 13 to 17%. So one node's share is still not shown.
