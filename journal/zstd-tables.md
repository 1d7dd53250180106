# Values in compressed tables

## The problem

A player of 50 JSON keys, 37 kB in all, took 21.8 kB of store. Each value from 512 bytes on lay in a blob
file and was compressed alone, so its neighbours taught the compressor nothing. A cold read took two reads
of the disk and a login seven. And the layout did not last: once a store was seen to be overwritten,
`garbage.rs` switched to lz4 tables, which were larger still.

## The options

| Option | Outcome |
|---|---|
| Keep switching between two layouts | The store stays twice as large as it need be. |
| No blob files at all | Not built. It would delete the sweeps. But a wallet would share its block with a neighbour of a megabyte, and every compaction would move such values. |
| **Tables for values under 32 KiB, in blocks of 16 KiB, with zstd at the last level** | Chosen. There is one layout. |

The last level is always compressed. Tying it to the trials of new values, like the upper levels, looked
cheaper. But a spell of writes that do not compress, such as tokens alone, would then have had compactions
write the old JSON out at three times its size.

An old store is converted by the sweep that collects garbage. A blob file counts as old if its footer shows
small values. A marker in the folder would have been exact, but wrong after a return to 0.5.0. Each step of
a sweep rewrites every table, so a conversion takes steps as large as the disk has room for.

## Loads

One node with a control group of 2,000 MB took 150,000 players. Each row is one run on a busy machine.

| | Seconds | Peak, GB | Settled, GB | Written for a player, kB |
|---|---|---|---|---|
| Blob files, sharing 8 cores with the next row | 92 | 3.28 | 3.27 | 27 |
| Tables, two threads for compactions, a limit on debt of 32 write buffers | 129 | 2.37 | 1.58 | 70 |
| Tables, as chosen, on 7 cores of its own | 66 | 2.99 | 1.67 | 64 |

Our first limit on debt was too tight. RocksDB lowers its rate by a fifth whenever the debt has not fallen,
and it came down to 3 MB/s, which at the peak would refuse players. The limit is now twice that, or the
store's size, and compactions that are behind get more threads first. What a load adds to the folder is
mostly the flushed files, which are bounded by the write buffers and not by the store.
