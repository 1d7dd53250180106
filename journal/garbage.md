# The space of overwritten values

## The problem

Stores settled at 1.5 times their live data, or more. RocksDB frees an overwritten large value only
by copying the live ones out of its oldest blob files. Those hold the players who are away, so the
whole store had to be copied to reach what the active ones had overwritten.

## The options

| Option | Outcome |
|---|---|
| No blob files | Not built. Space would be near 1.1, but we estimated over ten rewrites of each value in a store of 190 GB. |
| Only collect sooner | Not built. Copying grows as the tolerated garbage shrinks, and each copied value is compressed again. |
| Always keep values in the tables until the last level | Not built. Loads and rebuilds would write each value about four times. |
| **Do that once a store is seen to be overwritten, and sweep by bytes** | Chosen. Most values die before they reach a blob file. One rule replaces the three for overwrites, discarded shards and small files. |

## Measurements

One node took overwrites of 730 bytes as fast as it could, with its store on a RAM disk. Each figure
is from one run, and is the store's size over its size after loading.

| Keys | Who writes | Machine | 0.3.0 | Now |
|---|---|---|---|---|
| 1 million | A tenth of the players at a time, 38,000 a second for 3 minutes | crowded; both side by side | peak 2.91, end 1.94 | peak 1.43, end 1.19 |
| 4 million | The same, for 8 minutes | five threads ready for each core | not run | 1.2 to 1.43 |
| 2 million | All evenly, 37,000 a second | 14 cores of its own | 1.55 after 48 s, peak 1.57 | 1.64 after 48 s, peak 1.78 |
| 4 million | All evenly, for 8 minutes | five threads ready for each core | not run | up to 1.76 |

In the first row both builds wrote 6.3 GB to the store, and the new one took 8% less processor time
for 5% more writes.

**The bound of 1.4 is not kept in two cases.** If a store is overwritten evenly about once a minute,
nothing dies young, a sweep's one thread cannot keep up, and 0.3.0 did better. And compactions have the lowest
priority, so they starve on a machine with no idle core. RocksDB deletes no file that is newer than
a running compaction, so in the starved runs the folder held up to 2.4 times the data, though the
store's own count was as above. We have not run an hour, or a store of a realistic size.

**The cost** is larger tables, of which less fits in RocksDB's cache. That may be why [a shift to cold
players](warm-leaders.md#a-shift-to-cold-players) became slower on a store that had been overwritten.

## Review

Reading the code showed no danger to data, and one case that we have mended but not run. A sweep
ended only below three quarters of the bound on files, and that bound included the full ones. With
write buffers under 85 MB, hundreds of gigabytes of large values and few tables, full files alone
exceed it, and the store would have been copied without end. Now only the allowance for small files is
lowered during a sweep.
