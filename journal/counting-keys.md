# DBSIZE without a walk, and sweeps that leave players alone

## The problem

DBSIZE read every value. It took 11 s for two million keys, and gave up at twenty million. When two
million keys expired at once, other writes' median went from 2 to 134 ms and their p99 from 66 to
817 ms, since each shard swept at its own pace whatever its thread's other shards did.

## The count

| Option | Why not |
|---|---|
| Estimate from a sample | Programs compare DBSIZE with what they wrote. |
| Commands write a counter | Their effects would depend on unrelated writes, so a replay would differ. |
| The leader looks up each written header's old value | It would cost every write a lookup. |
| A count in the leader's memory | Each new leader would walk 6 GB. |

**A slot says when its key appears or goes, and the leader turns that into a write of a counter.**
Only those writes pay, with two cached reads and one small effect. We did not measure that cost. The
simulator compares the counter with a walk at the end of every schedule.

Old data has no counter, and an upgrade may not take longer with more data. A restore may write a
cell twice, so it would need a lookup for each key. Both are counted on demand, behind a cursor that
is stored, so the walk is made only once and only for those who ask.

Waiting for the sweep to remove overdue keys could take a minute, since a key can be filed behind
its cursor. So DBSIZE subtracts those among the first 256 due entries, and counts the rest.

## The sweep

All of a thread's sweeps and checks of emptied tags now share a third of it. A tick used to check
128 tags on every shard at once, and now checks eight. A step of a scan ends after 2 ms, not 10.

One run on a crowded machine, with one node, three workers and two million keys: DBSIZE took 5 ms.
Other writes had a median of 1.1 ms and a p99 of 17 ms before the expiry, and 1.3 to 1.4 ms and 12
to 15 ms during it. But only 490,000 keys had gone after 22 s, where the old sweep took a minute or
more for all. We did not measure a full scan.

## Review

DBSIZE matched a full scan after mixed commands, a flush under load, restores from eight shards into
three, a restore over a busy cluster followed by a crash, and upgrades from crashed nodes of 0.1.0 and
0.2.0. When 20,000 keys expired at once, it went on counting some of them for about a second.
