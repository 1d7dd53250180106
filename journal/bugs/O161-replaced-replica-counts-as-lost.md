# O161: a replica that had long been replaced still counted as lost

The fix that is told here has since given way to [the note of members](../members-note.md), which
also closes the case under "What no rule can do".

## How it showed

In the simulator, two of five nodes lost their disks and caught up, one after the other, while a
third was cut off. The other two then came back on copies from before all that, which no peer could
recognise. They and the third elected a leader of the old voters, and the logs split. Real peers
would almost surely have recognised copies of that age. A first fix left the same story open if the shard had
moved off the two emptied nodes.

## The cause

A node said that any replica of an earlier disk was lost, for ever. That counts towards everybody,
even when the region's new replica is the very one that remembers.

## The fix

The answer to a candidate now passes through every node of the lost voter's region, and stops at one
that holds a voter with a longer log than the candidate's (`replica/lost.rs`). So the region's
present voter has its say, wherever it is. Each node adds the neighbours that its own map lists.

The whole log is compared, since a new voter may hold the end of its joint configuration without
knowing that it is committed. The rule stops no candidate that should win, because a voter with a
longer log can campaign itself. Lists of records are still answered by the node alone: they go to a
replica that has been elected, and so knows of every earlier replacement.

These were tried or weighed first:

- *Staying silent if the node's own replica has replaced the lost one* misses a shard that has moved.
- *Letting only the shard's owner answer* left 21 of 308 random schedules unsettled, since a move
  may still need the answer. It also misses a shard that is on its way back.
- *Going by the neighbours' heartbeats* would make safety rest on how fresh those are.

## What no rule can do

Say that two nodes are emptied, and are then replaced while they hear nothing of it. A third is cut
off all the while. The other two go back to copies from before, and the two successors fall silent.
The five then hold and hear exactly what they would after a power cut that cost two disks, which
must mend itself. So an emptied node counts towards the faulty minority for as long as it runs
without having heard of its successor, and PROMISES.md says so. The same goes for a node that has
been replaced while it ran on an old copy, until the replicas of that copy have retired.

## The test

The scenarios `lost_replica_of_a_shard_that_has_moved_does_not_count` and
`lost_replica_of_a_shard_on_its_way_back_does_not_count` split the logs under the break
`MovedCountsAsLost`, and `replaced_replica_is_not_lost` does under `ReplacedCountsAsLost`.
`power_cut_mends_itself_while_a_shard_leaves_an_emptied_node` shows that the answer is still given,
and `a_power_cut_that_costs_a_disk_mends_itself_in_a_region_of_two_nodes` does with real processes.
The new rule also covers the story of `retired_replica_is_not_lost`, so the break
`RetiredCountsAsLost` is now caught by `retired_replica_is_not_lost_whatever_its_map_says`.

We also generated 4,000 variations of the story, with other losses, moves, silences and power cuts.
None failed. Before the fix, nine of the first 150 split the logs.

## The cost

If a shard needs everybody and one of its voters is lost, it also waits for the other nodes of that
region, even for one that is drained but not yet removed, or was added and never started.
`onetrip trust-disks` ends that wait, and the simulator's operator now does so if such a node is gone
for good. The answer takes one hop for each node of the region. It has a new form, so `WIRE_VERSION`
is 12. Requests cost nothing more.

## The review

The proof holds for any rule under which a power cut that costs a disk mends itself. A rule that
always waited for the operator then would be safe, so this is a choice between two promises. The
review found that a node can also forget its successor after it has heard of it, and that one old
disk then suffices ([O280](O280-removed-node-answers-as-lost.md)).
