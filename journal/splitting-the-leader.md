# Splitting the leader

`Leader` was one struct with 26 fields, and 147 methods in 21 files of one flat folder. Any method
could touch any field, so a reader could not tell what a file depended on, and no part could be
tested without a simulated cluster. Its `write` was one function of 184 lines.

The calls also went round in circles. A request could start a transaction's step, which admitted
another request. A replay logged the barrier, which started rebalancing, which could hand off.

## Options

| Option | Verdict |
|---|---|
| Sort the `impl Leader` blocks into folders | It changes nothing for a reader: every method still reaches every field. |
| Give each part a queue of events | The parts would be independent, but each write would pay for queueing, on the threads that limit a node's throughput. Events would also run in another order, so the simulator could not show that nothing had changed. |
| **Parts that own their state, in layers, and are lent what they need** | Built. A signature shows what a function can touch, and the order of events is as it was. |

`leader/mod.rs` lists the layers. Three things broke the circles:

- **A lower part returns what it wants done.** Transactions return work for the pipeline to admit.
  Membership and placement return `Balance::HandOffTo`, and the replay says that it is finished.
  Only `Leader` moves on to the next phase.
- **`Shard` owns what must hear of a changed key.** Expiry, FLUSHDB, replay and transactions all
  log changes, and each had needed the whole leader for that.
- **`Pipeline` borrows the five parts that a request passes through**, and has no state. Its stages
  do call each other, since a request may wake others, so they stay methods of one type.

## Before and after

The counts are of `crates/protocol/src/replica/leader/`, without its tests.

| | Before | After |
|---|---|---|
| `Leader`'s methods, and the files that they are in | 147 in 21 | 26 in 1 |
| `Leader`'s fields | 26 | 12 |
| Lines in the longest file | 675 | 412 |
| Lines in the longest function | 184 | 66 |
| Public functions with a doc comment | 124 of 263 | 378 of 378 |
| Assertions | 5 | 17 |
| Unit tests | 10 | 49 |
| Lines of comments | 909 | 1,518 |
| Lines of code | 5,438 | 6,062 |

The code grew by 624 lines. A part has to name what it is lent, where a method of `Leader` could
take anything from `self`. So there are 25 more files with their imports, longer signatures, and
accessors for fields that are now private. That is the price of the layers and of the unit tests.

## What it did not change

The simulator's fingerprints are the same before and after, for 10,000 ordinary schedules, 1,500
with `--restless --harsh` and 1,000 with `--hostile --flushes`. All 113 deliberate breaks are still
caught, and no assertion fired in 6,000 further schedules with `--restless --harsh`.

To compare costs, one leader with no IO ran 400,000 `INCR`s and as many `GET`s on 1,000 cached keys,
in a test build without link-time optimisation. Callgrind counted the instructions. Times were too
noisy on the shared machine to show a difference this small.

| For each request | Before | After |
|---|---|---|
| Instructions for a write | 15,378 | 15,105 |
| Instructions for a read | 8,383 | 8,414 |
| Allocations for a write | 12 | 10 |
| Allocations for a read | 6 | 6 |

The split itself left the allocations as they were. A commit after it removed two: the name of the
tag's cell, and a copy of its value.

## What is left

- `Pipeline` has 32 methods in six files, and `Shard` lends its seven parts as fields, rather than
  passing each call on. The parts' own fields are private.
- `Conflicts` still keeps "no entry" as an index that is not beyond the commit index. An `Option`
  would grow the map that every write looks into.
