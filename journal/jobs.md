# Renaming, trimming and combining a million members

## The problem

Every request had to fit in one turn of its shard's thread. DEL, expiry and LTRIM already took
constant time. But RENAME, COPY and the STORE commands stopped at about 14,000 members, and removing
10,000 members of 200,000 was refused, so a pruning task that had fallen behind stayed stuck.

## Options

- **A rename that moves no cell.** Not built. A cell's name holds its key, and backups, the feed,
  the leader's cache and transactions all rely on that.
- **Answer first, and finish afterwards**, as FLUSHDB does. Not built. It has no deadline, and a
  removal costs only what it removes. But half-made values would be in the log, so every reader,
  backup, restore and replay would need a new rule, and a union's answer is not known at the start.
- **Stage the result, and switch at the end** (built). Nothing has happened until the last step,
  which is an ordinary write by the ordered path. So the job can live in the leader's memory, and
  ONCE, WATCH, deadlines and recovery need no change.

Only what would have been refused gets a job, so no command that worked looks different in the feed.
A request that is not surely too large is therefore tried in one turn first. The inputs are merged
by name, which is the order of their cells, and the trees are filled from the left, so each cell is
logged once. By our count that is 80 bytes a member, where a ZADD logs 500 to 900.

We first meant to note the staged generation in the garbage index alone. But the leader's cache takes
a key with no header to have no cells, so it is in the header.

## Measurements

A million members of 14 bytes, on a RAM disk, without link-time optimisation, with 8 shards and
`memory_mb = 1024`. Another client incremented a key of the same tag. These are single runs on a
crowded machine, with steps of 2,048 cells.

| Command | One node | Its other writes: p50, p99, worst | Five regions | Redis 7.0, which serves nobody meanwhile |
|---|---|---|---|---|
| COPY | 4.1 s | 5, 20, 47 ms | timed out | 0.6 s |
| RENAME | 4.0 s | 4, 20, 24 ms | not run | 0 |
| ZUNIONSTORE of two | 5.7 s | 6, 23, 29 ms | timed out, with one input | 4.1 s |
| Remove half | 2.6 s | 6, 23, 28 ms | not run | 0.16 s |
| Remove 9,000 | 5.0 s | 6, 25, 196 ms | not run | 0.01 s |
| RENAME of a list | 2.9 s | 11, 28, 34 ms | 7.1 s | 0 |

That missed the target of 20 ms, so steps now have 1,024 cells. On one node the same commands then
took 5.2, 5.3, 7.8, 3.2, 6.6 and 3.4 s. The other writes had a p99 of 12 to 18 ms, and the worst took
16 to 24 ms, but 157 ms beside the removal of 9,000.

## What is still short

- On five regions a job logs about 6 MB/s. That matches its share of the shard's window of entries
  in flight, 1 MB for each round trip. A window that grows while the link is idle would mend it.
- The 196 ms is probably the first try in one turn, which such a command has always cost.
- A removal rewrites all that stays.
- Keys in different shards, blocks and scripts are refused.
- A step waits for the disk on the shard's thread. We have not timed a cold collection.

## Writes that wait for a job can crowd out other keys

[H2005](bugs/H2005-job-fails-other-keys.md) has since fixed this. Thousands of writes on a job's keys use up the leader's room for parked work, the
gateway's room for the shard, or its patience with a silent leader, and other keys then get
`TRYAGAIN`.

We had the leader refuse those writes through its log once they took half of its room. That changed
nothing for the job's own gateway, where 59 of 101 requests succeeded either way in the simulator.
Its writes follow the job's write in their session, so they never get as far as that refusal. Logging
them out of turn would let a read that follows one of them overtake the job. So the gateway needs a
half of its own. It should keep a part of its room, and some places during a silence, for requests
that follow no unanswered write.
