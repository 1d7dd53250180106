# H875: a new disk is taken for the old one, and a shard waits

## How it shows

Seed 28231848 of `onetrip-sim run --forgetful --harsh --restless` failed `Settles`, in a sweep of
200,000 schedules at 9c18509. It fails in the same way at b551501. Three of five voters crash
together, and one of them, n0, sets its disk aside as an old copy. Only two voters are sure, so an
election needs everybody. But n0 never answers for its lost voter, and the shard serves nothing. No
write is lost.

## The cause

A replica's id holds 20 bits of its disk's id. n0's two disks drew `6d19c040b71a0968` and
`75ed6040b72cfcdb`, and those bits are `040b7` in both. So n0 takes the lost voter for one that has
retired from its present disk, for which it must stay silent. The bits came with the fix of
[O2](O2-disk-a-moment-old-loses-a-write.md).

The chance is one in 1,048,576 for each emptied folder. It matters only if an election needs
everybody before the lost voter has been replaced. Emptying the folder again ends the wait.

## The fix

A node now answers for every replica that its note of members lists and that it does not hold. It no
longer asks which disk the replica was on.

We had kept a retired replica silent because we had not shown its answer to be harmless. It is,
because an operator may empty a replaced node at any time without that counting as a faulty disk,
and that node has always answered. What makes both safe is [the note](../members-note.md). So the
two fixes that we had in mind are needless: drawing the disk's id again, and a stored list of
retired replicas. The bits stay in the id, where they show a log that is from another disk than its
node file.

## The test

The scenario `new_disk_with_an_id_like_the_old_one_answers_for_it`. `retired_replica_is_not_lost`
still loses nothing.
