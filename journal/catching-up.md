# A node that returns at peak load

## The problem

On forty machines a leading node was away for 15 s, and the cluster stayed overloaded for the rest
of the run ([forty-machines.md](forty-machines.md)). Two things were wrong with its return. At that
load half a minute is more than the log that a replica kept, so a node that is away for that long is
sent a snapshot of all its data. And what could come from the log was sent as fast as the links
allowed, by leaders that had just taken over its shards and had nothing to spare.

## Keeping the log

A snapshot costs as much as the whole store, and the log only as much as the node missed. So a
leader keeps the log for a member that is away, up to eight times `log_mb` and only while the disk
has room (`replica/retention.rs`). It tells the followers to do the same, because the member's
shards will usually have another leader by the time that it returns. None of this bears on safety: a
member whose entries are gone gets a snapshot, as before.

raft-engine frees old files by first copying out what is still live in them. While the log is kept
nearly all of it is live, so it would be copied again and again on the disk that writes wait for.
The log is now purged only after a quarter of it has been given up (`storage/src/log/purging.rs`).

## The pace

| Option | Verdict |
|---|---|
| As fast as the window allows, as before | It competes with players on the leaders' threads and links. |
| A fixed number of bytes a second | Too slow to gain on the log at peak, or needlessly slow when idle. Not built. |
| Only what delays nobody, as a background transfer takes | At peak that may be nothing, and the cluster would stay a failure short for hours. Not built. |
| **Twice the log's growth, and more while confirmations come as quickly as ever** | A node catches up in about as long as it was away, at worst. Built: `leader/replication/catching_up.rs`. |

The node is given no shard back until all its replicas have caught up, and then one after another
over eight seconds ([placement.md](placement.md)).

## Under load

All five regions on one machine of 32 cores with a RAM disk, at 60,000 writes/s:
`STALL=4 scripts/rehearse backlog 60000`, one run. The only node of us-west, which led half of the
shards, was away for 30 s. It led again 10 s after its start, and had 12 of its 16 shards back after
15 s. Nothing was refused.

| Players' writes, p99 in the slowest region | ms |
|---|---|
| While it was away | 227 to 235 |
| The second of its start, when its region's clients go back to it | 1,065 |
| The next eight seconds, in which it caught up | 233 to 275 |
| Seconds in which a shard was handed back | 356 to 400 |

So catching up costs little, and the handoffs more: each pauses one shard for a round trip, and
replies behind its own wait on their connections. We have not measured how the log's size develops
during a long absence on a real disk.
