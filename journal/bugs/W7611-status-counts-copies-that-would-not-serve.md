# W7611: `status` counted copies that would not have served

**Who found it.** An outside test of the operator's tools.

**How it showed.** It allowed the loss of a machine, and that loss stopped every shard. Once a voter was still fenced beside a node that was down, once
the two that were left had no link, and once a node had been given another place than `node add` had named.

**Cause.** A barred voter does not know that it is, so `status` guessed from its leader's doubt, and took that for explained by the missing
node. It never asked who reaches whom. A new node took the place of its region's newest one.

**Fix.** Leaders name the voters that they do not count on. A loss is borne only if some voter that is left reaches a majority, and `status`
lists the links that are down. A node gets the place that was named. The list is a question of its own, since 0.5.0 must read the report.
Going by heartbeats alone showed sound links as down just after a start, in 7 of 12 runs, so the nodes also say whom they hear now.

**Test.** `the_voters_that_are_left_must_reach_each_other`, `status_counts_no_loss_that_leaves_two_copies_with_no_link` and
`three_nodes_in_one_region_keep_three_copies_as_nodes_come_and_go`. The fence lasts only a moment, and has no test here.

**Cost.** One more question to each node for each `status`. Until finalizing, it counts one copy less whenever a shard is not whole.
