# D150: wrong clocks that were heard alone set the cluster's date

**How it showed.** A review of D9's fix restarted six nodes in three regions, of which two were 40
days ahead and started first. A key with 30 days left was gone. So it was when two nodes of five
stepped ahead while the other three, all in one region, were down.

**Cause.** A node that had had no date for 2.5 s took one on which all that it heard agreed, if they
were in a majority of the regions. It did so while it was still starting, and although it could have
counted on from its earlier date. Nodes with right clocks then took that date from it.

**Fix.** The 2.5 s count only while a node runs, and after a restart of all nodes that takes an
answer from every region. A node that had a date before its clock stepped goes on by that one.

**Test.** `wrong_clocks_that_start_first_do_not_set_the_date` and
`wrong_clocks_that_step_while_most_nodes_are_down_do_not_set_the_date` in
`crates/sim/tests/expiry/dates/`.

**Cost.** Nodes that need such a rule serve 2.5 s after they begin to run, and not at once.

**The review.** The fix missed clusters of one region, which is
[D171](D171-wrong-clock-that-starts-first-in-one-region.md).

## A minority that restarts alone

**How it showed.** Two nodes of five, in two regions of three, restarted 40 days ahead. They set the
date after `onetrip trust-disks`, and also with no operator if the other three had answered once and
failed again.

**Fix.** While any node that has run is silent, a minority now takes its own date only if that is
within 2 s of the operator's clock, which `onetrip trust-disks` sends. Otherwise it waits, and says
why. This holds in a cluster of one region too, whose wait the operator could not end before.

Some clock from outside is needed. Nodes that were down for 40 days see the same disks and clocks as
nodes that are 40 days ahead. We weighed counting on from a date on the disk. That is behind by the
length of the outage, so a key that was given a minute to live would go as soon as the majority came
back. Expiring nothing has the same flaw if the clocks are behind, and would leave leases held for
good. An operator who runs the command on one of the wrong machines still confirms its date, and
PROMISES.md says so.

**Test.** `wrong_clocks_that_agree_and_restart_alone_do_not_set_the_date` and
`wrong_clocks_do_not_set_the_date_if_the_others_fail_as_they_start`.

**Cost.** A minority whose peers fail just after they have answered now waits for the operator. So
does one whose clocks differ from the operator's. The request between nodes has a new form.

**The review.** The rule now has a deliberate break, `MinorityDateIsTrusted`, which the scenario
`minority_with_wrong_clocks_waits_for_the_date` catches. The date that the tool sends is tested by
`a_minority_takes_the_date_that_the_operators_clock_bears_out`.
