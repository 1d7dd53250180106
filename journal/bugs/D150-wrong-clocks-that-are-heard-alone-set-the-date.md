# D150: wrong clocks that were heard alone set the cluster's date

**How it showed.** A review of D9's fix restarted six nodes in three regions, of which two were 40
days ahead and started first. A key with 30 days left was gone. So it was when two nodes of five
stepped ahead while the other three, all in one region, were down.

**Cause.** A node that had had no date for 2.5 s took one on which all that it heard agreed, if they
were in a majority of the regions. It did so while it was still starting, and although it could have
counted on from its earlier date. Nodes with right clocks then took that date from it.

**Fix.** The 2.5 s count only while a node runs, and after a restart of all nodes that takes an
answer from every region. A node that had a date before its clock stepped goes on by that one. The
old rule remains for nodes that have all restarted and run without most of the others. They cannot
tell their clocks from wrong ones, and without the rule they would never serve. PROMISES.md names
that assumption.

**Test.** `wrong_clocks_that_start_first_do_not_set_the_date` and
`wrong_clocks_that_step_while_most_nodes_are_down_do_not_set_the_date` in
`crates/sim/tests/expiry/dates.rs`.

**Cost.** Nodes that need such a rule serve 2.5 s after they begin to run, and not at once.

**The review.** The fix missed clusters of one region, which is
[D171](D171-wrong-clock-that-starts-first-in-one-region.md).

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`wrong_clocks_that_agree_and_restart_alone_do_not_set_the_date` shows it, and is expected to fail.
