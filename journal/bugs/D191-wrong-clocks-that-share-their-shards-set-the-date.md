# D191: wrong clocks that shared their shards, and started first, set the date

**How it showed.** In the simulator, nine nodes in three regions restarted. The three that held one
shard were 40 days ahead, and started ten seconds before the rest. Keys with 30 days left were gone,
though no operator had done anything.

**Cause.** The fix of [D150](D150-wrong-clocks-that-are-heard-alone-set-the-date.md) relies on a node
not running before most nodes have answered. But it needs only the voters of its own shards.

**Fix.** The rule of [D171](D171-wrong-clock-that-starts-first-in-one-region.md) now holds for any
number of regions. With several, `onetrip trust-disks` lifts it, and a node that waits says so.

**Test.** `wrong_clocks_that_share_their_shards_and_start_first_do_not_set_the_date` in
`crates/sim/tests/expiry/dates/`. The end of the wait is tested by
`a_few_nodes_that_share_their_shards_take_their_own_date_once_the_operator_says_so`.

**Cost.** After a restart of all nodes, fewer than half of them serve no shard until more are up or
the operator says so. Before, they served those whose voters were all among them.
