# D1501: a restore that was given up closed a serving cluster

## How it showed

An outside test of the server gave up a `restore --replace` at a paused node. When the node woke, it
closed the cluster and deleted its data.

## The cause

The gateway passed `ONETRIP` commands on with no time of arrival, and whatever they wrote counted
its deadline from the moment at which the node got round to it. The restore also repeated its steps
for 30 s, each time with a new deadline.

## The fix

The changes of the first gate that begin a restore carry the request's deadline, and are sent once.
Later steps need none, since users are kept out until the restore is finished. The tool repeats a
request that was overdue.

## The test

`an_overdue_restore_does_not_close_the_cluster`.

## The cost

Without `--replace`, the check that all shards are empty must fit into one timeout.
