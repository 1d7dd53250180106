# S1509: a revoked admin read the feed of a node that was cut off

## How it showed

A review of the documents found the exception, and an outside test showed it on real processes. The
same admin could run `trust-disks` there.

## The cause

Both commands were let through without a lease, so that an operator can recover when no majority is
left.

## The fix

Without a lease, both take the password of `@node`, which the node writes into its data folder at
each start. Whoever can read that can read the data anyway. A cluster with no users has no password
to revoke, and is as before. We weighed proving the node's key on the peer port, which needed a new
message and a new flag on each tool.

## The test

`repairs_on_a_node_that_has_outlived_the_majority_take_its_own_password`, which replaces the test
that pinned the exception. `an_admin_ends_the_wait_of_a_majority_that_has_restarted` shows that the
usual `trust-disks` needs nothing new.

## The cost

Recovery without a majority needs access to a node's machine.
