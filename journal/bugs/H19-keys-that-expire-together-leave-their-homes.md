# H19: keys that expired together left their homes behind for good

**How it showed.** After 400,000 keys with one deadline had expired, most had left a cell in the
store. Snapshots and backups carried those, and scans walked over them.

**Cause.** The leader checks emptied tags from a queue, at 2,560 a second and after a wait. It
dropped what did not fit in the queue's 65,536 places.

**Fix.** Tags beyond half of the queue are checked at once, up to 1,024 in each round. Sweeps and
flushes pause while it is three quarters full. The queue is still the leader's alone, so a change of
leader leaves the cells that were in it.

**Test.** `keys_that_expire_together_leave_no_homes_behind` in
`crates/sim/tests/expiry/leftovers.rs`.

**Cost.** A large sweep or flush now also does the work of removing the homes.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`keys_that_expire_just_before_a_change_of_leader_leave_no_homes_behind` shows it, and is expected to
fail.
