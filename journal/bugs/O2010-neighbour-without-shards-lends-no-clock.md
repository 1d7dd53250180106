# O2010: a neighbour without shards lent no clock

## How it showed

An outside test of the known limits found no local read under `two-clocks` in such a region.

## The cause

The server took a node's neighbours from the shards' owners.

## The fix

It takes them from the map, as the simulator does.

## The test

`a_neighbour_that_holds_no_shard_lends_its_clock`.

## The cost

None.
