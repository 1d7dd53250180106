# D636: nodes without a date took it from clocks that were wrong in turn

**How it showed.** Four nodes of five restarted, two of them 40 days ahead, so they learnt no date.
One of the two was paused and put right, and a third went wrong. On real processes, all of 40 keys
with a day to live were gone.

**Cause.** A node that had had no date since its start was spared the wait of
[D491](D491-clocks-that-are-wrong-in-turn-make-a-majority.md), and it can be without one for any
length of time. The rules for a node that has waited 2.5 s did not ask for readings of one moment
either.

**Fix.** Every rule now counts only such readings (`node/dates.rs`).

**Test.** `clocks_that_are_wrong_in_turn_give_no_date_to_nodes_that_have_none` in
`crates/sim/tests/expiry/dates/`, and the scenario `clocks_that_are_wrong_in_turn_set_no_first_date`.

**Cost.** When all nodes start, they may learn the date one or two heartbeats later, and hold
commands until then. A node that restarts alone takes it from a peer, as before.
