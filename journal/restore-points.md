# Restoring to a time, and salvaging a minority

## The problem

After a bad deploy at 14:05, an operator could go back only to the last backup. Replaying the feed
up to a time does not help, since the shards' logs are cut at unrelated moments: that tore a trade
in 64 tries of 100. And when three regions of five were lost, the other two held nearly everything,
but no command got it out.

## Where to cut

These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Cut each log by time, and repair trades afterwards | A game server that debits one player and then credits another could still find only the credit. |
| Have all leaders log a marker at one time by their clocks, and pause for twice the clocks' error | The pause would be a few milliseconds. But the cut is then only as right as the clocks, and nothing would notice a wrong one. It also needs new messages. |
| **Take the backup's own cut every 7.5 s** | It needs no new rule. Each cut pauses replies for one round trip to the furthest leader. With leaders 70 ms apart, that delays about 1% of writes, by 35 ms on average. |

## What to keep between cuts

The feed's changes leave out locks, transactions' records, scripts and tokens, so open trades could
not be settled from them. We keep each entry's effects on cells, and its tokens. A restore lays
those over the backup's cells, and the existing settling then runs unchanged.

A day of changes does not fit in memory, so they are sorted in a temporary RocksDB. Each part of the
backup stands for a range of names, and is merged with that range as it is read. No copy of the
backup is made. One file for each shard and point would have been three million files a day with
256 shards, so a part holds frames of many shards.

A flush deletes its keys slowly, and a point may fall in the middle. The backup has already left out
the keys of a flush that began before it, and the marks of a later one are all among the changes.
So only a flush that began among the changes is filtered.

A restored token starts its life afresh. Tokens that had expired by the chosen point are dropped, or
a day's worth would come back.

Points are added while the backup itself is being written. At peak load the nodes keep minutes of
log, and a full backup takes half an hour.

## Putting back some players

`--match` sends ordinary blocks, one for each tag, and not cells. So the feed, `WATCH`, waiting pops
and the count of keys need no special case. Keys that match and that the backup lacks are deleted.
Otherwise a player would get the gold back and keep the key of the item that it bought. A pattern
that matches nothing in the backup is refused, since it would only delete.

## Salvage

Opening a log or a store mends what a crash left, so it writes. Hard links or symbolic links to all
files were rejected: our own deleter truncates files step by step, which would go through a link.
The log and RocksDB's small files are copied, the tables are linked, and RocksDB is opened read-only.

The leader's recovery could not be reused, because it asks a majority which records may have
completed. Salvage runs every record that the log does not rule out. It must show commands the
packed tokens as a leader does. Otherwise a repeat under `ONCE`, which witnesses record like any
write, would pay twice. The test has such repeats.

## Review

Random changes to every type, with times to live, tokens, functions and two overlapping flushes,
came back alike at three points, also into another number of shards. Under trades, with nodes paused
and killed, the leaders' region cut off and the follower killed, every point had the right sum. A
follower that was behind the retention, or whose cluster was restored into, stopped and said why.

`--match` could never put back a large sorted set. Two thousand `ZADD`s are more work than one
request may do, so each run stopped at the same block, and left the key half filled. Lower constants
would only move the edge, since the work depends on the set's size and the key's length. A block
that is refused for a limit is now halved.

Salvage was tried on folders of 0.1.0, 0.3.0 and 0.4.0, after the log had been stalled for 1.5 s
under pipelined counters, scripts and trades. The leader's two nearest regions gave back every
acknowledged write, about 790 of them from witnesses alone, and none twice. A region that had
witnessed none of them lacked them all, as the report warns.
