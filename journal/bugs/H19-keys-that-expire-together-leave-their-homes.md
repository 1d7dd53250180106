# H19: keys that expired together left their homes behind for good

**How it showed.** After 400,000 keys with one deadline had expired, most had left a cell in the
store. Snapshots and backups carried those, and scans walked over them.

**Cause.** The leader checks emptied tags from a queue, at 2,560 a second and after a wait. It
dropped what did not fit in the queue's 65,536 places.

**Fix.** Tags beyond half of the queue are checked at once, up to 1,024 in each round. Sweeps and
flushes pause while it is three quarters full.

That queue was the leader's alone, so a change of leader still left the cells that were in it. Each
tag that is queued now gets a mark, which is a cell in the same entry as the deletion, and loses it
when it is checked. A new leader reads the marks, and so does one whose queue has overflowed. We
weighed a slow walk over all homes, but that would read the whole store from the disk again and
again.

**Test.** `keys_that_expire_together_leave_no_homes_behind`,
`keys_that_expire_just_before_a_change_of_leader_leave_no_homes_behind` and
`keys_that_are_deleted_just_before_a_failover_leave_no_homes_behind` in
`crates/sim/tests/expiry/leftovers.rs`.

**Cost.** A large sweep or flush now also does the work of removing the homes. A tag that loses a
key costs one more cell written and deleted, at most once in five seconds. A write that deletes only
a field or an expiry no longer has its tag checked.

**The review.** The check of a tag gave up among more than 1,024 deleted cells, so a large hash, set
or sorted set left its home behind. It now goes on from there at later ticks. A key that is written
behind it meanwhile may lose its tag's home, which is safe, and is how every restored key begins. The
test is `a_large_hash_leaves_no_home_behind_and_takes_none_from_a_key_beyond_it`. The marks did no
harm to FLUSHDB, DBSIZE, SCAN, `verify`, the feed or a restore into a cluster that had just been
flushed, and no backup has them.
