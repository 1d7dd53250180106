# H637: a clock that stepped while its only peer restarted stopped both

**How it showed.** In the simulator, one node of three was down, and a second was stopped cleanly.
The clock of the third stepped before the second was back. The two then served nothing.

**Cause.** Neither had a date to give the other, and their clocks did not agree. The third could have
counted on from its earlier date, but did so only if most nodes were silent.

**Fix.** After 2.5 s it does so too if that date lies between the clocks that it hears
(`node/dates.rs`).

**Test.** `a_clock_that_steps_while_its_only_peer_restarts_keeps_the_date` in
`crates/sim/tests/expiry/dates/`.

**Cost.** None.

**The review.** The earlier date is wrong after a suspension, which is
[D710](D710-suspended-machine-goes-by-its-old-date.md).
