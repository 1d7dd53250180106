# The leader's lookups, the commands and the store

These are steps 2 and 4 of [the new data path](new-data-path.md), and the store's half of step 3.
**The disk target was met for the store, and the three budgets of processor time were missed.**

Figures are single runs without link-time optimisation, on a virtual machine that was compiling
other things, often with a load of 100 on 32 cores. Like runs differed by a third, so compare only
figures that were taken side by side. Unless said otherwise, times are µs a write over five nodes,
from `perf record -e cpu-clock` during `scripts/bench-in-ram 40000`.

## Where the leader's time went

The plan blamed the number of tables that a write looks in. A profile of 0.2.0 said otherwise. The
cache took 2.9 µs, conflicts about 1.5 and tokens 1.1, but RocksDB took 6.5 on the shards' threads.
A purchase asks whether its item's field exists, and the cache knew only of cells that do.

| Way to know that a field is absent | Verdict |
|---|---|
| A filter in the hash's stored header | Not built. Each purchase would write one more cell on five replicas. |
| One filter of all a shard's cells | Not built. It grows with all players, not with the active ones. |
| Short hashes of the names, beside the cached header | Not built. It would answer nothing else. |
| **The names themselves, beside the cached header** | Chosen. This *directory* also answers `HLEN`, `HDEL`'s search for a remaining field, and `HGETALL`. |

A key that the leader creates has a directory from the start. Any other needs a walk in the store.
We first made that walk at the third absent field, but `store_cost` then showed 47 µs for a walk and
6 for an absent read. So it is now made at the eighth, or at the second walk. Walks may take about
half of the time of the reads that lack them, so that they cannot swamp a new leader.

The cache also remembers absent keys, elements that `LRANGE` has read, and the empty parts of the
three indexes that each shard sweeps four times a second.

RocksDB's time on the shards' threads fell from 6.5 µs to between 2.9 and 4.6 in five runs, which
were on a slower machine. It was 11.4 in a sixth. What is left finds its cells, and falls as a run
goes on. We take it for leaders that were handed a shard, and began with an empty cache.

One record for each tag, as planned, was not built. By count it would have removed a quarter of the
lookups. Instead the tables probe linearly, and a write fetches its slots, records and token at
once. Commands cut their short-lived values from one buffer, and no longer move slots of 600 bytes
about. **We could not measure these changes apart from the noise.**

## The store

`store_cost 5` ran with all options side by side, twice. Times are µs a write on one replica, with
random values.

| | Insert | Flush | Verdict |
|---|---|---|---|
| 0.2.0 | 1.77, 1.82 | 1.19, 1.18 | |
| Names gathered before sorting, and values fetched ahead | 1.52, 1.55 | 1.15, 1.15 | **Kept** |
| That, and lz4 on all tables. The rows below add to this one | 1.56, 1.52 | 1.39, 1.35 | Too costly to leave on |
| Huge pages | 1.27, 1.34 | 1.30, 1.26 | **Kept**, by giving RocksDB mimalloc |
| The C library never gives memory back | 1.50, 1.57 | 1.37, 1.39 | No gain |
| No filter in the write buffer | 1.35, 1.34 | 1.41, 1.40 | An absent read took 15 µs in place of 11 to 13 |
| Flushes do not fill the cache | 1.52, 1.53 | 1.23, 1.23 | A wallet's read took 11.3 µs in place of 9 |
| No blob files below 2 kB | 1.62, 1.51 | 1.75, 1.71 | Worse |

In two labs side by side, mimalloc took flushes from 6.7 to 5.7 µs, and left inserts as they were.
The five nodes' peak memory came to 4,946 MiB, against 5,098. Nodes with a budget under 4 GiB use no
huge pages, and gain nothing.

Batches across shards were not built. A shard's batch already covers seconds, and shards' cells are
not neighbours, so a joint batch would have no more of them side by side.

### Compression

Blob files get zstd, since RocksDB compresses their values one by one, and tables get lz4. Each is
switched off while a sample of the written values shrinks by less than 27%. One sample of about 4 kB
is tried for each 512 kB. The cost of that was not measured.

After `preload --players 60000 --values json`, a node's store took 60 MiB, against 110 with 0.2.0.
The write-ahead log is not compressed. It took 210 MiB with both, and is bounded by `log_mb`.

## Other commands

`redis-benchmark` ran on two labs side by side, with 200 keys of each type. The new build also had
the first of the other steps, which is all that `GET` and `SET` show. Times include the proxies.

| µs a command | 0.2.0 | New |
|---|---|---|
| `GET`; `SET` | 62; 163 | 47; 119 |
| `HSET`; `HDEL` | 126; 162 | 83; 52 |
| `HLEN`; `HGETALL` of 30 kB, at an eighth of the rate | 255; 741 | 88; 636 |
| `ZADD`; `ZRANK`; `ZRANGE` of 100 | 165; 138; 218 | 126; 95; 199 |
| `LPUSH`; `LRANGE` of 100 | 154; 233 | 85; 152 |
| Three writes in `MULTI`; the same three alone, both on a later build | 108; 173 | 100; 168 |

Walks in the store were the gap that we closed first. What is left of a long reply is spread over the cache's
lookups, and building a tree of replies in the leader and again in the gateway.

A `SET` of 100 kB took 4.4 ms, of which the logs took a third, and a `GET` took 0.5 ms. Both are
mostly copying, and were left alone. Under `--workload uneven`, 3.1 µs a write went on looking
whether a trade's tag was empty once its record had gone. The cache is now asked first.
That did not show in `--workload trades` at 2,000 a second, where a trade took 2.2 ms against
0.2.0's 2.1, with the readers of snapshots and the idle cost. Trades remain the largest gap.

## What failed

- **A stack of freed blocks in front of mimalloc** ([patch](leader-and-store-allocator.patch)), for
  [the second time](pacing.md). Side by side, the allocator's own time fell from 10.8 to 7.7 µs, but
  the shard and network threads took 197.7 in all, against 196.9.
- **Loading a whole player at the first miss.** The walk costs as much as five reads. With [tags in
  RocksDB's filters](leader-and-store-tag-filters.patch) it took 34 µs in place of 47, but every
  write paid 0.15 µs more on each replica. We estimated the gain at 1 µs, and did not build the rest.

## What the time is still spent on

The store's 12 µs or so are RocksDB's work on one key for each write, five times. Lua's own
instructions take 4 to 5 µs. Changing the guest would change scripts' counts of steps, on which the
replay of stored records depends. The rest of the leader and the commands is flat, with no function
much above 1 µs. Warming a new leader's cache before a handoff is the largest gain that we know of.
