# What used to grow without end

A bulk preload on real machines filled a disk on which the data took 60%. Two faults fed each other:
followers fell to snapshots again and again, and the copies that those replaced stayed on the disk.

## A bulk load outran its followers

The log commits at the pace of the nearest majority, so a client that writes as fast as it can
leaves any slower follower behind.

- *Keep more log.* Tried first, and kept for followers that are being sent a snapshot. It only
  delays the fall.
- *Refuse or delay all writes while a follower lags.* Then one slow disk in a minority costs every
  player. Not built.
- *Have our own `preload` watch the lag.* It would help no other loader. Not built.
- **Hold only writes that make a new tag, and only while at least one write in ten does**
  (`leader/pipeline/throttles/bulk.rs`). A game's writes go to players who exist. A follower counts
  only while it is confirming entries, and no write is held for over 2 s at a time.

A million players, `log_mb=256`, `memory_mb=2048`, data on a RAM disk, and asia's node held to one
core that a busy loop shared. One run each:

| | took | snapshots sent to asia |
|---|---|---|
| before | 32 s | 29 |
| after | 31 s | 0 |

A load that only overwrites existing players is not slowed, and neither is one under another
`write_path`, where tags have no homes.

## Discarded copies kept their space

A copy is discarded with one range tombstone, and we then *suggested* a compaction. In the storage
tests, four copies share their files and two are discarded, with no further writes:

| | of 38.7 MB, left after 30 s |
|---|---|
| a suggestion | all |
| a thread that compacts the range, once no frozen copy still needs it (`store/reclaim.rs`) | 26.5 MB |
| and blob files rewritten from 35% garbage instead of 50% | under 25.2 MB, within 2 s |

Blob files mix all shards, so losing half of a node's shards leaves each file just about half
garbage, right at the old threshold. Deleting whole table files in the range would be quicker, but
would pull them from under a backup or snapshot that is being read.

## Records of aborted transactions

Only its coordinator knows that a decision can no longer arrive, so a dead coordinator's abort
records stayed for good.

- *A time to live.* A decision can be held up for any time, and clocks may be wrong. The model shows
  the lost update.
- *Delete it with the coordinator's session.* The decision may be sent in a later session. Not
  built.
- **After an hour the record gives way to a horizon**, one cell a shard, which forbids every attempt
  as old or older (`transaction/horizon.rs`). A coordinator that is refused tries again as one born
  beyond it, so wrong clocks cost one retry. The horizon is none of a decision's keys, so that
  refusal never takes the fast path.

## Scripts

A program that puts its arguments in the script's text stored a new script with every call. Such
scripts now expire two days after their last EVAL, or a day at the least; Redis evicts them too, and
clients fall back to EVAL on NOSCRIPT. One given to SCRIPT LOAD stays, as a key would.
