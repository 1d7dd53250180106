# O1702: `status` advised `trust-disks` for a wait that only clocks could end

An outside test restarted a bare majority with clocks 3 s apart. `status` blamed the disks, and the
command that it advised succeeded and ended nothing.

## The cause

A leader without cluster time logs no barrier, so its replicas stay untrusted. That symptom was
reported ahead of its cause.

## The fix

A node now first reports clocks that disagree, with their differences from its own. `trust-disks`
fails with that reason if it is run anyway. Beside a hung disk, `status` now names the stalled node,
where it spoke of an emptied one.

## The test

`a_wait_for_clocks_that_disagree_is_not_put_down_to_disks`.
