# H8601: one slow leader at a time held a whole cluster back

**Who found it.** Our own runs on forty machines.

**How it showed.** Writes waited for seconds and were refused, while most machines were a third idle.

**Cause.** Sessions held only 200 ms for a leader, and a connection stops at the first shard with no room.

**Fix.** Each shard has [a buffer](../buffers-for-slow-leaders.md) that grows to 2 s.

**Tests.** `leaders_that_are_slow_in_turn_hold_back_no_other_shards_commands` and
`a_leader_that_is_a_little_short_holds_nobody_back_until_it_could_have_shed_shards`.

**What remains.** In the model this cures leaders that fall to three quarters of their load. Deeper falls still hold the others back.
The test of that is `leaders_that_nearly_stop_in_turn_hold_back_no_other_shards_commands`, which is expected to fail.
