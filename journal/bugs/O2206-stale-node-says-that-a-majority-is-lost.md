# O2206: a node that had missed three rebuilds advised a restore

A test of the fix of [O1753](O1753-trust-disks-ends-no-wait-beside-a-rebuilt-node.md) found it. One
region of five was down while three others got new disks in turn. After a restart, that node and
`trust-disks` said to start those on their old data or restore a backup, though nothing was lost.

## The cause

The node compared its peers' disks with the voters in its own log, which had missed the replacements.

## The fix

A node that says that it is a voter of the shard does not count as emptied. Heartbeats now carry that
list to every peer that is not fit, which costs a byte or two for each shard.

## The test

`a_node_that_missed_the_rebuilds_does_not_say_that_a_majority_is_lost`.
