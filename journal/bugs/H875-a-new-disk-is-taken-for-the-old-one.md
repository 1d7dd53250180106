# H875: a new disk is taken for the old one, and a shard waits (open)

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

## What was considered

No code was tried.

- More bits for the disk leave fewer than 24 to tell one disk's replicas apart. A repeated replica
  id would be unsafe, whereas this only waits.
- To answer for every replica that the node does not hold is the break `RetiredCountsAsLost`.
- An empty node could draw again if its peers' marks list an earlier disk with the same bits. That
  is the likely fix. But the server gives the disk's id to its shards before it hears any peer, so
  this changes how every empty node starts, and needs a review of its own.

## The test

The scenario `new_disk_with_an_id_like_the_old_one_waits` shows the wait and the remedy, and goes
otherwise once this is fixed. With `wipe` in place of `wipe-alike`, the shard mends itself.
