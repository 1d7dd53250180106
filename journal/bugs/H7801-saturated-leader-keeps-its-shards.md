# H7801: a saturated leader keeps its shards

This bug is fixed. A trial on forty machines found it.

**How it showed.** One node led 22 to 32 shards with 9% of its time idle, and said for 34 s that it
overflowed. It handed nothing off, though its partners in three regions were 38 to 47% idle. The
cluster completed 450,000 of 600,000 writes a second, and the median write took 10 s.

**The cause.** Its own overload made its log lag by seconds. Each stall of that log began the wait
for a handoff anew, and it would hand off only to the best place, however far behind that was. It had
so many shards because far stand-ins had passed them on to it in a lull.

**The fix.** A leader that overflows waits for no stall, and takes the best place that can take over
soon. It also begins sooner, and a stand-in passes a shard on only into room that has lasted for a
minute. [The design](../slow-machines.md#room) has the rest, and the cost.

**The tests** are in `crates/sim/tests/placement/overflow.rs`. Both failed before:
`a_leader_that_cannot_keep_up_sheds_though_its_log_lags_by_seconds_and_the_best_place_by_more` and
`a_far_stand_in_does_not_pass_a_shard_to_a_near_one_in_a_lull`.
