# O1: two old disks vouched for each other

## How it showed

Two regions of five dropped out, and the other three went on writing. Two of those then came back on
copies of their disks from before, while the third was down. The four that could talk elected a
leader, and seconds of committed writes were lost. Copies that were taken long after the first two
regions' disks had hung did the same.

## The cause

A starting node counted peers that were themselves starting, unless its own disk showed them to have
been away. But that note is as old as the rest of the copy, and a peer with a hung disk is not away.

## The fix

That third way to be vouched for is gone (`node/machine/vouching.rs`), with the note on the disk. A
node needs running voters in `f + 1` other regions, or an answer from every other region. This is
judged for each shard, so a dead machine holds up only the nodes that share a shard with it.

## The test

The scenario `two_old_disks_from_before_the_others_left` lost an acknowledged write before this fix.
The unit test `two_old_copies_wait_for_the_only_peer_that_knows_better` shows the same among nodes
alone. Since [O2](O2-disk-a-moment-old-loses-a-write.md), such disks are harmless even if they run.

Five tests asserted the unsafe restart. They now have the operator trust the disks, and check all
that they checked before. `witnesses_remember_across_a_restart_of_every_node`,
`witness_keeps_records_through_a_restart` and
`four_regions_that_restart_together_wait_for_the_fifth_or_the_operator` also assert the wait.

## The cost

Nodes that restart together while a region is down now wait for it, or for `onetrip trust-disks`.
[O5](O5-four-regions-wait-for-the-fifth.md) shows that this cannot be avoided. The node's record has
a new form, so `FORMAT_VERSION` is 8. Requests cost nothing more.

## The review

A review found the five changed tests as strict as before, and the three scenarios among them still
catch their breaks. It also found that a voter which had been replaced could speak for its region,
which is [O95](O95-replaced-voter-vouches-for-an-old-disk.md).
