# D710: a machine that had been suspended went by its old date beside a wrong clock

**How it showed.** In the simulator, one node of three was down, and a second restarted with a clock
that was far behind. The third woke from a minute's suspension, with a right wall clock. It went by a
date that was a minute old, so the times to live that it gave would have ended that much early.

**Cause.** The fix of [H637](H637-clock-that-steps-while-its-peer-restarts-stops-both.md) took the
date from before a step if that lay anywhere between the clocks that were heard. After a suspension
that date is old, since the monotonic clock has stood still.

**Fix.** One of those clocks must also show that date (`node/dates.rs`). They are half of all clocks,
so one of them is right.

**Test.** `a_machine_that_was_suspended_takes_no_old_date_beside_a_wrong_clock` in
`crates/sim/tests/expiry/dates/`.

**Cost.** The two nodes now wait for the third, as they did before H637's fix.

The rest is [D1003](D1003-suspended-nodes-keep-their-old-date.md).
