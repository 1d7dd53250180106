# S1950: a copy of a data folder held an admin's password

## How it showed

A test of the fix for [S1509](S1509-revoked-admin-repairs-a-cut-off-node.md) took `repair.password`
from a copy of a running node's folder. With that it wrote to a healthy cluster, flushed it, and
added an admin. No release had the bug.

## The cause

`@node` was a full admin at all times, though it is needed only while its node has no lease.

## The fix

While the node has its lease, `@node` can only log in and see the status. Without one, the two
repairs are all that anybody can run, as before.

## The test

`the_password_in_a_data_folder_opens_nothing_in_a_cluster_that_serves`.

## The cost

If a majority returns during a repair, the operator must go on as an admin of the cluster.

The same test found that the guide's command for reading the feed as `@node` printed nothing. It
lacked `--follow`, and so asked a majority where to stop.
