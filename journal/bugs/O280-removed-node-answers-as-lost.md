# O280: a removed node that was emptied helped one old disk to undo a write

## How it showed

With real processes in three regions, us-west's node was replaced while eu was down. Its folder was
then deleted, as the command invites, and a payment was acknowledged. Later the successor was down,
us-east came back on a copy from before all that, eu returned, and the removed node's service started
again. A read missed the payment. Only one disk that held anything was old or lost.

## The cause

The emptied node answered that [its voter is lost](O161-replaced-replica-counts-as-lost.md). That
answer passed through the nodes that its map listed, to find a successor. But the node had forgotten
its successor with its folder, and took an old map from its peers. So the copy had everybody.

A first fix had a drained node note the map's version beside its config. A machine that was built
anew had no such note, and behaved as before. We thought that no rule could help there, since such a
machine seemed no different from one that had lost its data disk in a power cut. It is different, as
soon as every node keeps a note and one without a note stays silent.

## The fix

Every node notes, beside its config, its replicas and the last change of members that they have
saved. Once emptied, it answers only for those replicas, and only to a candidate whose log reaches
that far. [The design](../members-note.md) has the argument and the options.

## What is still open

A power cut that costs a whole machine waits. The rebuilt node holds the same bytes as the removed one
above, and the other two may too, so no rule can serve here and wait there. That could change only if a
replacement counted as finished once every region had it, and not while one is down.

## The tests

- `a_removed_node_that_is_built_anew_does_not_help_an_old_disk_to_serve` is the story above, and
  `a_removed_node_that_is_emptied_does_not_help_an_old_disk_to_serve` is the same with the note kept.
- The scenario `replaced_node_that_is_built_anew_stays_silent` splits the logs under the break
  `UnnotedCountsAsLost`, and `replaced_node_that_is_emptied_remembers_its_successor` does under
  `ReplacedCountsAsLost`.
- `a_power_cut_that_costs_a_disk_mends_itself` and
  `a_power_cut_that_costs_a_whole_machine_waits_for_the_operator` show both sides of the cost.
