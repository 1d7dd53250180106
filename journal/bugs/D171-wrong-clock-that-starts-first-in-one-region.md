# D171: in a cluster of one region, a wrong clock that started first set the date

**How it showed.** In the simulator, three nodes of one region restarted. One was 40 days ahead and
started ten seconds before the others. A key with 30 days left was gone.

**Cause.** The fix of [D150](D150-wrong-clocks-that-are-heard-alone-set-the-date.md) relies on a node
not running before other regions have answered. With one region it runs at once, and after 2.5 s it
took its own clock for all that were left.

**Fix.** With one region, a node that has had no date takes none from fewer than half of the clocks,
while a node that has run before has yet to answer.

**Test.** `a_wrong_clock_that_starts_first_in_the_only_region_does_not_set_the_date` in
`crates/sim/tests/expiry/dates/`. `the_only_node_learns_the_date_without_added_nodes_that_never_ran`
checks that such nodes hold nothing up.

**Cost.** In a cluster of one region with three nodes or more, a node that restarts answers
`TRYAGAIN` until half of the nodes are up, or one that knows the date. Before, it served its own
shards after 2.5 s.

**The review.** With several regions, a few nodes can run first too, which is
[D191](D191-wrong-clocks-that-share-their-shards-set-the-date.md).
