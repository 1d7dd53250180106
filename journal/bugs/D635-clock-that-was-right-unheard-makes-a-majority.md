# D635: a clock that was right between two heartbeats made a majority

**How it showed.** In the simulator, one clock of three was 40 days ahead. It was right for half a
second, in which a second clock was wrong, and then they changed places again. With a heartbeat of
each lost, the third node went 40 days ahead. Clocks that crept in turn took it up to 3 s ahead.

**Cause.** The fix of [D491](D491-clocks-that-are-wrong-in-turn-make-a-majority.md) took a clock to
have been steady if two readings of it were alike. It could have stepped twice between them, or
crept by a little with each.

**Fix.** Only its own node sees all that a clock does. So a heartbeat says for how long its sender's
clock has stayed within half a second of one offset, and the receiver goes by that. Its own clock is
held to the same rule (`node/dates.rs`). A clock that is put right and goes wrong again before its
node has read it cannot be told from one that stayed wrong, and PROMISES.md counts it as wrong.

**Test.** `a_clock_that_was_right_between_two_heartbeats_makes_no_majority` and
`clocks_that_creep_in_turn_make_no_majority` in `crates/sim/tests/expiry/dates/`.

**Cost.** Heartbeats are up to 6 bytes longer, within `WIRE_VERSION` 13. A steady clock that is heard
again after a silence now counts at once.

**The review.** It looked for healthy nodes that are left without a date. A reading is dropped after
1.25 s and is at most 1.1 s old when it arrives, so a clock that has been steady for about 3 s always
counts. Real nodes, three and five, were stopped for most of the time, or had their clocks
slewed by up to 8%. They served after a full restart within 1.4 s if they were not stopped, and
within 7 s if they were. Three nodes took up to 1.1 s and 5.1 s at 04b04c3.
