# H151: one wrong clock kept an even number of nodes from learning the date

**How it showed.** A review of D9's fix restarted four nodes of six, without the third region. One
had a wrong clock, and the cluster never served. Nor did four nodes whose clocks all differed, beside
a dead one that had been replaced.

**Cause.** The date needed four clocks of six, though at most two may be wrong. The rule for clocks
that all differ waited for nodes that were being removed, and removing them needs the date.

**Fix.** After 2.5 s, half of the nodes are enough, and no rule waits for a silent node that is being
removed (`node/dates.rs`). Two nodes of three whose clocks differ still wait after both have
restarted, since either may be the wrong one.

**Test.** `half_of_the_nodes_give_the_date_beside_a_wrong_clock` and
`clocks_that_all_disagree_give_a_date_without_a_node_that_is_being_removed` in
`crates/sim/tests/expiry/dates/`.

**Cost.** None.
