# FLUSHDB

## The problem
Django's and Flask's `cache.clear()` send it, and so does nearly every test suite. It breaks two
assumptions at once. Every other write names its keys, which is how witnesses and leaders find
conflicts. And every other write is bounded, while a shard can have millions of keys.

## Options
Only the last was built, so the others have no numbers.

- **The gateway scans and deletes.** No change to the protocol, but a reader would see some keys
  gone and others not, for minutes, and a write made meanwhile might or might not survive.
- **One deletion of a range in the store.** Tokens, scripts and transactions' records lie among the
  users' keys, by tag, so no range spares them. The log, the leader's tail and cache, and the feed
  would each need a new kind of effect.
- **An epoch in every key's header.** Flushing is one write, but every command must then read the
  shard's epoch, and backups must renumber.
- **Close the shard while its keys are deleted.** Deleting a million keys takes 20 s or more, which
  is longer than requests wait.
- **A cursor and marks** (`commands/src/flush.rs`). The flush writes one cell. A key beyond its
  cursor is gone unless it has a mark, and the leader deletes and marks such a key before any
  request uses it. With no flush under way, a request pays for three comparisons in memory, and
  commands know nothing of it. The feed sees ordinary deletions.

## The rules
`protocol/src/replica/leader/shard/flush.rs` has them. The last column is how many of 1,000
schedules fail with the break, by `ONETRIP_BREAK=NAME onetrip-sim run --seeds 1000 --flushes`. Each
scenario catches its break too.

| Rule | Break | Scenario | Schedules |
|---|---|---|---|
| Deleting a flushed key conflicts like a write, so no fast reply rests on an uncommitted flush | `FlushWithoutConflict` | `flush_conflicts_with_later_writes` | 4 |
| A new leader replays its whole backlog first | `FlushBeforeReplay` | `flush_waits_for_replay` | 2 |
| It waits until no key is locked | `FlushIgnoresLocks` | `flush_waits_for_locks` | 7 |
| A lock that is refused meanwhile completes only by the ordered path | `FlushRefusalIsFast` | `lock_refused_for_a_flush_is_not_fast` | 2 |
| A new leader takes up the flush in its log | `FlushForgotten` | `flush_outlives_its_leader` | 2 |

We first meant to deny the fast path to the whole shard while a flush is uncommitted. The first rule
already does so for every key that the flush changes, and a second mechanism would only have hidden
a break of either.

Flushing a locked key after its release looked enough, and is not. A transaction could lock one key
before the flush and read another after it. So the flush waits for an instant with no lock, and
refuses new locks meanwhile. Their attempts then free their locks in other shards, and try again.

At first new locks were parked instead, and let through every second to end circles of waiting. But
a crashed gateway's locks last three seconds, and each opening let in new locks whose other halves
were held back elsewhere. So a flush amid trades of four shards could end in `UNKNOWN` if a node
crashed. Parking them for as long as the flush waited left more than one schedule in a hundred
unsettled. With refusals none is, and in twelve simulated crashes the flush took 3.3 to 4.4 s.

Also, only lock steps were once held back. But a staged decision locks its own keys too, and shards
that had finished flushing went on offering locks to the last one. Under a few hundred trades a
second, on a busy machine, seven of ten flushes that got an answer ended in `UNKNOWN` after 10 s. A
leader now stages nothing while a flush waits, and the simulated flush of `sim/tests/flushing.rs`
takes under a second.

The simulator judges each flushed key's history alone, so it does not check that two keys of a shard
go at one instant.

## The cost
A million keys with values of 100 bytes, on one worker thread, on a machine with a load of 45 to 70
on its 32 cores. We timed the processor's time in each turn of the worker with a temporary probe.
`cargo run --release --example worst_requests -- FLUSHDB` measures from outside, where one wait can
span several turns.

| Shards | Deleting them all | The median step | The longest turn | Another client's slowest `INCR` |
|---|---|---|---|---|
| 1 | 38 s | 3 ms | 36 ms | 117 ms |
| 32 | 36 s | 3 ms | 22 ms | 74 ms |

Two mistakes came first. A request with many flushed keys tried again at once, so an `MGET` of
10,000 ran forty steps in a row and held the thread for 385 ms. It now waits for the next tick. And
each shard paced only its own steps, which took 22 s but kept the thread nearly always busy. The
steps now count as long requests do, and get a third of the thread between them.

A tag's home stays behind, one byte and the tag's name, for all but the first 65,536 or so tags of a
flush.

## What it turned up
`INFO keyspace` right behind an `MSET` of 10,000 keys counted 2,502. A write across shards is
answered before its locked keys are written back, and SCAN and DBSIZE had always read past locks. A
page now ends before a locked key, and the next waits for it
(`walks_over_the_keys_see_a_write_across_shards_that_was_just_answered`).

## All shards at once
Up to 0.4.0 each shard was flushed at an instant of its own, which could
[keep half of a trade](bugs/W1900-flush-keeps-half-of-a-trade.md). A protocol of its own, in which
shards close and then ask a deciding one, would have needed a second resolver and a second way for
restores to settle. So the flush became a transaction on one hidden key of each shard. The rules
above now hold for that key's lock, and four are new.

| Rule | Break | Scenario |
|---|---|---|
| Nothing runs on users' keys in a locked shard | `ShardLockIgnored` | `flush_of_all_outlives_its_gateway` |
| Nothing is fast until the release is committed | `FastBehindShardLock` | `write_behind_a_flush_waits_for_its_release` |
| A new leader replays nothing in a locked shard | `ReplayBeneathShardLock` | `nothing_is_replayed_beneath_a_flush` |
| The lock counts as a change of every key that was peeked at | `SnapshotMissesShardLock` | `read_without_locks_notices_a_flush` |

Unlike other transactions, it locks its deciding shard too. Otherwise the decision would have to wait
for that shard's locks while all others stood still, and would need the lock's rules as well.

At first all flushes shared one key in each shard. Flushes from five regions then took 9 s to get
past one another, and trades timed out meanwhile, since each one that gave way had to wait out the
trades' locks again. But flushes need not exclude one another, because nothing runs in a shard while
any of them holds it. So each gateway has keys of its own.
