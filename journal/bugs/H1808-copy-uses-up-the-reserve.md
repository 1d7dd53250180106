# H1808: Copies of shards use up the reserve

## How it showed

An outside test of operations, on small disks. `node remove` made a neighbour with too little room
exit.

## The cause

Eight copies each went by the free space of up to 100 ms before, ignored the write buffers, and
began again at once when refused.

## The fix

Each chunk claims its room. A copy that is refused pauses for 2 to 15 s.

## The test

`claims_add_up_and_copies_stop_before_the_disk_runs_out_and_the_log_before_it_is_full` covers the
account. No test in the repository fills a real disk, since that needs a mount. The outside script
that showed the bug was rerun.

## The cost

A copy begins up to 15 s after the disk has been given room.
