# H1800: A rollback fills disks that had room

## How it showed

An outside test of backups restored 230 MB over the same data on disks of 400 MB, and nodes exited.

## The cause

A restore's writes did not count as growth, and bypassed the gateway's check. Its deletions give no
space back until the store compacts.

## The fix

Every write grows unless it is listed, and the driver checks that, so the restore waits while the
nodes compact. With only that and the log's last stop, a node still exited in one run of two. So
running compactions, sweeps and queued apply batches now keep their room from the log. See [the
design](../full-disks.md).

That was not enough, and two runs of five still ended a node. Sampling the files showed why: a purge
of the log copied 27 MB of live entries, and then copied its copies, while 69 MB of freed files were
kept as spares. Both copies now reserve their room, and the spares go between them.

## The test

`the_log_does_not_get_the_room_of_work_that_is_under_way` covers the account. No test in the
repository fills a real disk, since that needs a mount. The outside script that showed the bug was
rerun.

## The cost

A restore pauses while the disks are nearly full. One that cannot fit is still found out only after
the clearing.

## What is still open

No node exited in seven runs with the whole fix. But six of those were looked at again after 70 s,
and in three a node was still stalled at 99% full. In one, two nodes of three were, and reads failed.

One such node was traced. While the disk had room, its log grew to 200 MB against a bound of 50 MB,
probably because it was kept for a follower that was held. The store lagged about 55 MB behind the
log. The account forgets a claim at the next look, and sees the data again only once it is queued
for the store. So the store used the log's margin, down to 2 MB, and the log could no longer save
the change that gives its entries up.

Three steps should mend it, and none has been tried:

1. Keep the log's claim until its entries have been applied or dropped.
2. Give up the log that is kept for others as soon as the unclaimed room is within the reserve,
   and not only with the next flush.
3. Let a change that gives entries up overtake the queued saves.
