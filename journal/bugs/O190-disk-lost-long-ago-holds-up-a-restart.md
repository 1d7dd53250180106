# O190: a disk that was lost long ago holds up a restart (open)

## How it showed

Five regions had two nodes each. One node had been emptied and had caught up, and a third node had
been added to its region but never started. With another region down, a node of a third region
restarted on its own disk, and still waited after a minute. Without the emptied disk it ran.
PROMISES.md says that it runs in both cases. The regions that kept running are still a majority.

## The cause

Since [O172](O172-replaced-voter-vouches-beside-an-old-copy.md), a region does not vouch for a shard
whose owner is no voter yet, if another of its nodes is no voter either and has ever had another
disk. Nothing says which shards that disk held, and it is never forgotten.

## The fix

None has been tried. Leaving the condition out would undo half of O172. The doubting of
[O2](O2-disk-a-moment-old-loses-a-write.md) makes most old copies harmless without it, but not those
of [O161](O161-replaced-replica-counts-as-lost.md), which also come of lost disks and moves. The
marks could say of which shards each disk was a voter.

## The test

`a_disk_that_was_lost_long_ago_holds_up_no_restart_while_one_region_is_down` shows it, and is
expected to fail.
