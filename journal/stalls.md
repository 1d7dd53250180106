# While the log is stalled

Single runs at 50,000 writes/s; [earlier-results.md](earlier-results.md) has the last ones.

## Why p99 moves in a 3 s stall

We had two suspects, and separated them by running `stall` with no player moving. Both were guilty.

| p99 in ms, second 2 of the stall | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| No moves | 115 | 104 | 144 | 155 | 179 |
| The reference workload, one write in 500 a move | 121 | 110 | 166 | 163 | 186 |
| The same in second 6 of a longer stall | 117 | 111 | 203 | 222 | 222 |

(Nothing explains the first figure; the second before, it was 96.)

**Players who move** keep their old witnesses until the move commits, and the tail settles at the
round trip to those. By arithmetic they make only about half a percent of the writes, but replies on
a connection come in order, so each holds up others.

| Remedy | Outcome |
|---|---|
| Move at once, and need both homes' witnesses until it commits | What happens in the first half second, before the lag is noticed. It can only be slower than the old home alone. |
| Stay at the old home while the log lags | Kept. |
| Accept any four of five as well | Unsafe, on paper: they and the named three can share just two regions, and a new leader may hear neither. Four are also beyond the floor. |
| Let the witnesses make the move durable, as they do a write | Not built. Recovery could not tell a write that completed under the old rule from a rival sent after the move, unless a move conflicted with its whole tag at the witnesses. That is a new rule, with its own model. |

**The heal.** Everything held arrives at once, at five nodes that share one machine, and the stall's
last 150 ms of writes wait behind it. That is 5% of them, so it also decided whether 98% were
answered promptly: some runs had 97.

| Remedy | p99 in the second after the heal | |
|---|---|---|
| Followers take 512 KB for each fsync | 180, 203, 287, 239, 311; with no moves 158, 210, 290, 249, 269 | |
| A window of 512 KB a shard instead of 2 MB, by way of a small `memory_mb` | 132, 173, 207, 249, 257 | Would cap a busy shard |
| A stall shuts the window on what is in flight, and it reopens by an eighth each round trip | 131, 139, 195, 184, 235; again 137, 149, 193, 229, 229 | Kept |

The last row's machine was quieter than the others', so part of its gain may be that.

## A witness's memory

A record cost 253 B beyond its key and value. By our count a quarter of that was the allocator
rounding an 830 B body up to 896. Sharing each saved batch's buffer would have been rounded just as
much. Bodies now lie back to back in pages of 64 KB, and a record is 16 B instead of 24: **189 B**,
and 194 in a later run.

## A leader's memory

Through a 60 s stall with 2,048 MiB allowed, the leader had peaked at 1,984, and later at 2,030 and
**2,110**. Its tail's bound counted 204 MB, and the process grew by 910, of which the witness
was 284.

| Change | Peak, MiB | Writes taken before it was full |
|---|---|---|
| Before | 2,110 | 395,000 |
| The map of new cells points into the entries, and the cache gives way to the tail | 1,981 | 396,000 |
| Each write of a lagging log is charged 160 B for its places in the maps | 1,691 | 304,000 |

**The refusals long after the heal are not the heal's.** The backlog is gone in two seconds. But
with 2 GB the leader's cells no longer fit in its caches, a few thousand requests a second go to the
disk, and a hiccup makes clients shed load for a moment. One run did so before the stall too. In
three runs, p99 stayed under 1 s from 3, 11 and 24 s after the heal. In a fourth, 14 s after a clean
recovery, the leader stalled for long enough to lose elections, and had not recovered 15 s later.
The generator stalled too, and other jobs were using the machine; we have no trace of it, and it did
not recur.

## The heal at peak, on real machines

Five 8-core machines took 75,000 writes/s in eight shards, so that each node and each shard had the
load that it has among forty. We dropped the log's packets for 3 s, twice in each run. During the
stall the worst region's p99 stayed within its usual noise, 17 to 60 ms over the floor. The heal is
another matter.

| After the heal | Worst second's p99, ms over the floor | The backlog is gone after |
|---|---|---|
| As it is | 1,166 and 187 | 2 s |
| The backlog is paced at twice the log's growth | 1,305 and 193 | 3 s |
| At 1.4 times, on hosts that were stealing cores | 119 and 201 | 7 s |
| A thread for each shard | 758 and 1,004 | 3 s |

**The cause is the first burst, which pacing cannot reach.** Half a second of the log is already in
the sockets when the stall is noticed. For two leading nodes that is 64 MB, and TCP sends it at
once. These machines' network carries about 190 MB/s, so it drops packets, those of clients' links
among them. A node resent 233 packets in that second, where it usually resends none. Pacing the rest
only made writes to busy keys wait longer, so we did not keep it.

**A wrong guess.** Our first three variants paced only while the window was narrowed, and changed
nothing. At this rate the window is full by the time that a stall is noticed, so it never narrows.

A smaller window would halve the burst, but it is only twice what a shard needs to reach the
furthest region. On one machine at 20,000 writes/s the heal does not show: in the five seconds after
it, p99 was within 11 ms of what it had been, in three runs of `onetrip-lab experiment stall`.
