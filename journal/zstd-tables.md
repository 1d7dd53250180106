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
| Tables on cores of their own, with more threads and twice that limit | 66 | 2.99 | 1.67 | 64 |
| The same, slowed only once the upper levels have 48 buffers and two thirds of the last | 67 | 4.23 | 1.65 | 70 |
| **Slowed at 26 buffers and half of the last, from 96 MB/s down** | 57 | 2.71 | 1.59 | 72 |

A limit on RocksDB's own estimate of its debt was the wrong measure. That counts each new byte ten times for
each level, so a short lag at the peak would have slowed players. And RocksDB lowers its rate by a fifth
whenever the debt has not fallen, which took it down to 3 MB/s. On a real machine, with that limit, a load of 750,000
players peaked at 11.1 GB for a store of about 9.

## Both layouts under load

That store then took 50,000 writes a second from 60,000 players, with logins, on 7 cores. These are the second
half minute's figures. Both runs began with an empty cache and refused requests, tables 1.3 million and blob files 2.7.

| For each write | Blob files | Tables |
|---|---|---|
| Processor time, µs | 86.8 | 86.4 |
| Of that, to flush and compact | 9.8 | 9.7 |
| Bytes written to the store | 419 | 925 |
| Bytes read from the disk | 391 | 571 |

So tables cost writes to the disk, and no processor time. They carried 74,500 writes a second on a machine of 8
cores, at 86 µs each. We have no run of blob files on that machine.

## A conversion

A store of 3.87 GB became 1.81 GB in 202 s on a crowded machine, with a peak of 5.15 and 65 s of processor time.
It served 3,000 writes a second for the first 40 s, and refused none. 0.5.0 opened a smaller converted store,
and answered a checked run with logins.
