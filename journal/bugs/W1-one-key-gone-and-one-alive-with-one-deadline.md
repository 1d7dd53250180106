# W1: of two keys with one deadline, a command found one gone and one alive

**How it showed.** With no fault at all, `MGET` or a script on two shards saw a state that never
was. Within one shard a replay could do the same: a write that had reached only witnesses ran by the
old time in its request, after the old leader had expired one of its two keys.

**Cause.** Each shard judged expiry at its own moment: at the lock, the peek or the decision.

**Fix.** A decision, staged or not, checks the values that other shards sent against its own date,
and a read without locks checks them against the date of its last peek. If one is past its time, the
command starts again. A decision says so by the ordered path, since that depends on its clock.
For replays, the log notes the
date of each expiry, and no replay goes by an earlier one. Two leaders' dates can differ, which is
[W1006](W1006-skewed-leaders-show-a-state-that-never-was.md).

**Test.** `keys_of_two_shards_with_one_deadline_go_together` in `crates/sim/tests/expiry/`, and the
scenario `replay_is_not_dated_before_an_expiry` with the break `ReplayBeforeLastExpiry`. The
simulator's judge now holds each operation to one instant for all its leases. The decision's check
covers the one that a lock's leader made of values written beneath the lock, so that one is gone,
and with it the break `GrantOverdueValues`. Its scenario remains.

**Cost.** A command across shards takes another try if a key expires while it runs. So a key that
others keep rewriting with a life shorter than a commit can hold it up until it times out. An entry
with expiries is about 7 bytes longer (`FORMAT_VERSION` 8).
