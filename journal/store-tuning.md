# What the store costs, and how it is tuned

Every write is applied on five replicas, so a microsecond here is five in the budget of 150. All
figures come from one program, which writes the reference workload's cells in sorted batches of 400
writes, at 150,000 writes/s over a million players:

    cargo run --release -p onetrip-storage --example store_cost -- 6 640 reads

Options were varied by editing `store/tuning.rs`. These are single runs, four at a time, on a
machine that was also compiling; compare within a table, and ignore differences under about 15%.
Times are µs a write.

## A shallow tree: 6 million writes, 640 MB of memory

Each write first reads its key, as a leader would. A miss is a read that was not in RocksDB's cache;
on a node it also costs a dry run on another thread.

| | insert | flush and compact | read | missed | write amplification | on disk, MB |
|---|---|---|---|---|---|---|
| levels | 2.6 | 4.1 | 8.4 | 27% | 2.6 | 1,883 |
| levels, no insert hints | 2.7 | 4.1 | 8.2 | 27% | 2.5 | 1,916 |
| levels, cache filled on flush | 2.3 | 4.3 | 7.8 | 26% | 2.6 | 1,900 |
| universal | 2.7 | 3.7 | 8.2 | 28% | 2.3 | 2,031 |
| blobs from 512 B | 2.8 | 4.7 | 6.9 | 13% | 1.7 | 2,202 |
| blobs from 128 B | 2.4 | 4.8 | 5.8 | 10% | 1.5 | 2,349 |
| the same, never collected | 2.4 | 3.6 | 5.5 | 10% | 1.3 | 2,444 |
| the same, blobs cached on flush | 2.8 | 6.3 | 6.0 | 8% | 1.5 | 2,349 |

## A deeper tree: 9 million writes, 80 MB of memory, no reads

| | insert | flush and compact | write amplification | on disk, MB |
|---|---|---|---|---|
| levels | 2.8 | 8.0 | 5.4 | 3,020 |
| universal | 2.8 | 6.9 | 4.4 | 3,306 |
| blobs from 512 B | 3.0 | 7.5 | 2.7 | 3,556 |
| blobs from 128 B | 3.1 | 7.1 | 2.0 | 3,933 |

All four of these stalled once for 1 to 2 s. They shared one disk, with write buffers of 16 MB; the
cause was not looked into. No run in the first table stalled for more than 88 ms.

## Reads, with blobs from 512 B (first table's sizes, on a busier machine)

| | read | missed |
|---|---|---|
| LRU cache | 7.9 | 12% |
| clock cache | 7.4 | 11% |
| clock cache, 4 KB blocks with a hash index | 8.4 | 14% |
| clock cache, indexes and filters not partitioned | 5.7 | 11% |

## Chosen

- **Blobs from 512 B, with levels.** We expected blobs to save processor time. They do not:
  compaction pays by the key, not by the byte. They do halve the bytes written and the misses, for
  17% more space. 128 B is better still, but puts each 200 B item in a blob, so a cold HGETALL would
  be one disk read an item. Universal compaction gains little and needs room for a second copy of
  everything.
- **Partitioned indexes and filters**, although whole ones read a quarter faster. A whole filter
  that falls out of the cache costs megabytes to bring back, and the memory bound must hold at any
  size of data.
- **The clock cache**, not for speed but because it takes no locks: compaction runs at low priority,
  and must not be able to hold up a shard.
- **Apply batches are sorted and keep only each cell's last value.** Insert hints then gain nothing
  that we could measure; they are left on because they cost nothing.
- **We start every flush ourselves.** What was stored before a flush began is durable when it ends.
  That replaced the first plan, of matching RocksDB's flush events to sequence numbers.

So a write costs about 7.5 µs on each replica, and more as the tree deepens.
