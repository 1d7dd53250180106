# D11: an acknowledged write was replayed to another result

**How it showed.** A block's `INCRBY` answered 105, and after a failover the key held 5. The key had
expired by the gateway's clock alone, and another key of the block had expired by every clock.

**Cause.** A write that finds such a key alive must wait for the log, since a replay may not find
it. The leader arranged that by noting a conflict with the open log entry. Expiring the other key
could close that entry, so the write waited only for the entry before its own.

**Fix.** The run's output says that it depends on the leader's clock, and such a write is not
replayable, so it takes the ordered path (`leader/pipeline/execute.rs`). The error that a failed
expiry gives is treated alike.

**Test.** `a_write_that_kept_a_key_alive_is_replayed_alike_however_full_the_open_entry_was` in
`crates/sim/tests/expiry/replay.rs`, and the break `KeptKeyIsFast`.

**Cost.** None. A read of such a key no longer waits for the log, since reads are not replayed.

**The review.** On real processes, random commands and scripts completed under `ONCE` while the log
was stalled, and then one node, two in turn, or all were killed. Some runs had clocks 0.45 s or 40
days apart. All 25,000 repeats got the first reply, and no value that was compared had changed.
