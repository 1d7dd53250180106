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

## The stall that remained

No node exited after that, but in three runs of six a node stayed stalled at 99% full. Its log had
grown to four times its bound for a follower that was held, and the store lagged 55 MB behind it.
The account forgot those entries, so the store used the log's margin, and the log could no longer
save the change that gives its entries up. Four changes mend that:

1. Entries keep their room until they are stored (`entries_keep_their_room_until_they_are_stored`).
2. The log that is kept for others is given up as soon as the disk is within its reserve.
3. A log that waits still gives up old entries
   (`a_log_that_waits_gives_up_old_entries_but_none_that_are_held`).
4. If the backup needs the cleared data's space, the tool has the nodes compact before it writes.

## The cost

A restore pauses for that compaction, and slows down while the disks are nearly full.
