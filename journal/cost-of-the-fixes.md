# What the fixes after b542b10 cost

Each file in [bugs/](bugs) states the cost of its own fix. Several fixes touch every write: the
stamp of a send (D8), the date (D9), the log's new layout (D6, D31), the witness's index (H7) and
the gateway's turns (S5, S91). We measured them together, with the fix of O2 but without the last
few small ones.

The run was `scripts/bench-in-ram 50000 24`, on one otherwise idle machine with 32 cores, three
times for each commit and in turn. Both were built without link-time optimisation. The figures are
medians, with the range in brackets.

| | b542b10 | With the fixes |
|---|---|---|
| Processor time for a write, in µs | 288 (282 to 307) | 299 (293 to 316) |
| p50 over the floor in the worst region, in ms | 5.6 (5.5 to 6.2) | 6.3 (5.9 to 6.7) |
| p99 over the floor in the worst region, in ms | 12.8 (12.1 to 13.7) | 12.6 (11.3 to 13.6) |
| Bytes between regions for a write | 3,640 (3,638 to 3,641) | 3,653 (3,649 to 3,655) |
| Writes on the fast path, in % | 98.7 | 98.7 |

Neither refused a request or gave a wrong answer. The ranges of processor time overlap, but the new
code took more in each of the three pairs, by 2 to 6%. A RAM disk hides the added syncs of folders
and of a purge's copies (D3, D4), and we did not measure the peak rate.

We measured again in the same way at 1e0594f, after the fixes of H19, H26, H111, S262, W5 and
others. That commit lacks the bookkeeping of S342.

| | b542b10 | 1e0594f |
|---|---|---|
| Processor time for a write, in µs | 279 (278 to 319) | 290 (285 to 308) |
| p50 over the floor in the worst region, in ms | 5.6 (5.6 to 6.7) | 6.2 (5.6 to 6.9) |
| p99 over the floor in the worst region, in ms | 11.7 (11.3 to 15.2) | 12.0 (11.3 to 13.5) |
| Bytes between regions for a write | 3,641 (3,638 to 3,643) | 3,653 (3,651 to 3,654) |
| Writes on the fast path, in % | 98.7 | 98.7 |

The medians are 4% apart, as before, which is less than the runs differ among themselves. This
workload has no trades across shards, so it does not show what the fixes of H23 and W5 cost those.

We measured a third time at ad849f5, which has S342, D450, H300, H434, H575, O470, S512 and S515.

| | b542b10 | ad849f5 |
|---|---|---|
| Processor time for a write, in µs | 318 (300 to 320) | 324 (321 to 326) |
| p50 over the floor in the worst region, in ms | 6.8 (6.2 to 7.2) | 6.9 (6.8 to 7.1) |
| p99 over the floor in the worst region, in ms | 15.6 (13.1 to 16.6) | 14.2 (13.3 to 14.6) |
| Bytes between regions for a write | 3,639 (3,638 to 3,641) | 3,648 (3,647 to 3,650) |
| Writes on the fast path, in % | 98.6 | 98.7 |

The medians are 2% apart, and the new code took more in each pair, by up to 9%. Both took more than
before on this machine, so compare only within a table.

We measured a last time at 9c0b05b, which has D745, H790, H795, H836 and S808. Of the later fixes,
H865 changes when an idle shard logs its age, and S840 how a list in a reply is allocated.

| | b542b10 | 9c0b05b |
|---|---|---|
| Processor time for a write, in µs | 283 (282 to 309) | 313 (307 to 325) |
| p50 over the floor in the worst region, in ms | 5.6 (5.5 to 6.4) | 6.7 (6.3 to 6.8) |
| p99 over the floor in the worst region, in ms | 11.8 (11.8 to 15.6) | 12.9 (12.0 to 14.7) |
| Bytes between regions for a write | 3,641 (3,638 to 3,641) | 3,650 (3,650 to 3,652) |
| Writes on the fast path, in % | 98.7 | 98.7 |

**The new code took 5, 8 and 11% more processor time in the three pairs,** and the medians are 11%
apart. That is more than in the earlier tables. Three pairs cannot tell how much of it is due to the
last fixes, and how much to the machine.

## The move from b542b10

We tried the move that the changelog describes, from three nodes with four shards to three with six.
The old version's backup held small and large strings, hashes, sets and sorted sets, times to live,
a loaded script and 17 `ONCE` tokens, seven of them of blocks. After the restore, all 21 keys had
their values and deadlines, and the script was known. Sixteen repeats got their first replies, and
none changed anything. The other was a block with `CLIENT ID` in it, which was called a different
command, since an old token keeps the fingerprint of
[W2](bugs/W2-repeat-of-a-block-is-called-different.md). The new version refused an old data folder,
after a clean stop and after a kill. It changed no file, but did narrow the folder's own mode from
755 to 700. The old version then served the same data from those folders.
