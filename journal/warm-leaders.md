# A new leader starts warm

## The problem

A leader's [cache](cache-misses.md) went with its term. After any handoff or election the new leader
asked the disk for every active player at once, just when it had a backlog. [One such
handoff](big-data.md#with-caches-that-borrow) ended a run that had held for twelve minutes.

## The options

| Option | Outcome |
|---|---|
| The old leader sends the names in its cache ahead | Not built. It needs a new message, and does nothing for a death. |
| The new leader prefetches the keys of the recent log | Not built. Those are the same reads, at about 100 µs of processor time each, and at the same bad moment. |
| Every follower caches what it applies | Not built. Most would never use it. |
| **Likely successors cache what they apply** | Chosen. The values are in the entries, so only each tag's home must be read. A leader that steps down keeps its cache too. |

Such a *standby* may have a quarter of a leader's memory. A node that leads half of its shards and
stands by for the rest thus gives up a fifth of its leaders' caches. A shard can have two standbys,
since the region that wins an election need not be the one that keeps the shard.

## Measurements

These are single runs of three regions on 14 cores of a shared machine, with a million players of
five JSON keys on its disk. We dropped the stores from the page cache twice a second. The leader had
three shard threads. In the first table it was killed after 30 s at 25,000 writes a second.

| Requests that waited for the disk, in each second | Before the death | 2nd after | 3rd | 4th | 10th | First ten together |
|---|---|---|---|---|---|---|
| Without standbys | 3,700 | 18,900 | 13,800 | 10,800 | 8,900 | 108,000 |
| With them | 3,900 | 17,900 | 7,900 | 6,800 | 5,400 | 72,000 |

The second second includes the backlog. A standby sees only writes, so after just 30 s it knows fewer
players than its leader. We expect the gap to close over minutes, and have not measured that. In the
simulator no cell is cold after a handoff, a death or a return. In a profile of five regions in
memory, all the caches' own functions, the leaders' included, took 1.4% of the samples.

Standbys also take memory where it is free: five nodes at 100,000 writes a second had 16.8 GB, against
about 14 before. Since those runs a standby takes a field only at its second write, even while it has
room. We have not measured that.

## Reads of the disk on a shard's thread

- A dry run now brings its cells back. Before, the request ran again with the disk allowed, and so
  did whatever was woken behind it. Now it may wait only after three dry runs, or one if it is long.
- The expiry of a key that a request meets has a dry run too.
- A replay cannot be parked, so other threads read ahead for it. It can still overtake them.
- Still on the thread are a sweep's or a local read's step just after its dry run, a request for
  which there is no room to park, a stored reply, and a few cells of the shard's own.

## A shift to cold players

Each run begins with empty caches, and sends a fifth of its requests to 800,000 idle players. With
`memory_mb = 1024` the cache has 105 MB, so over a third of all requests stay cold.

| Writes a second | `memory_mb` | Tables, MB | Outcome |
|---|---|---|---|
| 30,000 | 1,024 | 112 | It refused for 4 s. Cold players' writes were within 1.2 ms of the others' at the median. |
| 30,000 | 1,024 | 258 | It completed the rate, but never drained the repeats of its first seconds, and refused to the end at 20 s. |
| 25,000 | 1,024 | 344 | Refusals fell from 23,000 a second to about 1,000, and had not ended at 20 s. |
| 25,000 | 2,800 | 288 | It refused for 6 s, and then nothing. Cold players' writes were within 2.2 ms of the others' at the median. |

In the first three the shard threads were full. Between the first and the second, purchases and [values
that stay in the tables](garbage.md) had made those outgrow RocksDB's cache, admission had been
rewritten, and the machine was busier. We did not separate these.

In the first run a cold request took 70 µs on the warming threads, and RocksDB and the kernel took a
third of the shard threads' time. Next we would stop trying the store on the shard's thread while
most such tries miss, and stop flushes from filling RocksDB's cache with values.

## Background work

One node with two million cold keys took 2,000 other writes a second. Figures are their p99 in ms.

| Build | Alone, before and after the scan | During a scan | During a mass expiry, in four spans of 5 s |
|---|---|---|---|
| Before | 7, 7 | 11 | 10, 16, 64, 27 |
| The same, another run | 18 | 10 | 11, 19, 34 |
| Searches of emptied tags paced, on a busier machine | 33, 14 | 70 | 20, 21, 24, 26 |

Those searches, once they had missed, were all repeated at the next tick, outside the share of
background work. The noise is as large as the 10 ms that we wanted to show, so that is not shown.

A rebuild of 2 GB at 8,000 writes a second took 22 s. The p99 of the median second rose from 81 to 93
ms. The source was the leader, which was also collecting garbage, and all nodes shared one disk.

## Review

We found no way to serve a stale or uncommitted cell. Scenarios gave right answers after a truncated
flush, a truncated closing of the gate, another leader's flush, a snapshot, and a dry run that came
back two terms late. So did 1,500 fresh schedules. The rule that a snapshot empties a standby's cache
had no break or scenario, and now has both. Without that rule an acknowledged write is lost.
