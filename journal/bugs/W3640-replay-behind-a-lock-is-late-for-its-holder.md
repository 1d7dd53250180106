# W3640: a write that is replayed behind a lock is late for that lock's holder

**Who found it.** The simulator, with seed 41108687 and `--forgetful`. It has not been shown on real
processes.

**How it shows.** An `MGET` locked a key in one shard at 1.2 s. A write to that key reached the
witnesses just afterwards, and got `UNKNOWN` at 4.2 s. Both shards lost their leaders twice. At 4.7 s
another client wrote a key of the deciding shard. The `MGET` was decided at 6.0 s, and saw that later
write. The first write was replayed after the release, at 8.2 s. So in the only order that fits, it took
effect after something that was sent past its deadline. The gateways of this schedule have different
timeouts, and the `MGET` had the longer one.

Nothing is lost, and the history is serializable. A command that is sent after the deadline waits for
the lock and the replay, so it finds the write.

**Cause.** A new leader [replays a write that meets a lock](../../docs/protocol/transactions.md#locks-and-recovery)
only after the release. It cannot drop the write for being overdue, since the write may have run after
an earlier release that was lost with the old leader, and have completed.

**Fix.** An attempt's id states how long it may take, and its decision is overdue after that. Its locks
are logged under a cutoff beyond that time, so a write with an earlier deadline is never replayed.
[writes-behind-locks.md](../writes-behind-locks.md) has the options and the cost.

**Test.** `a_write_that_is_replayed_behind_a_lock_is_in_time_for_the_locks_holder` runs the seed. The
scenario `late_decision_passes_no_overdue_write` shows it with equal timeouts.
