# H1809: Two full nodes stop the shards that they share

## How it showed

An outside test of operations, on small disks. With two nodes in each region, a quarter of the GETs
and DELs failed.

## The cause

A node held its one log if any of its shards could do without it.

## The fix

It holds the log only if no shard needs it. If one does, all its shards count as full. A hold for
each shard would reorder the log.

## The test

`two_nodes_that_are_running_out_go_on_serving_the_shards_that_they_share`.

## The cost

Such a node's other shards refuse growth, though they have a majority with room.
