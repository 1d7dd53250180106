# H274: shards without a majority held up the repair of the others

## How it showed

In three regions of two nodes, with 64 shards, a review stopped one node and emptied one in another
region. The 16 shards that they shared stopped, as they must. But the emptied node's other 16, which
still served, stayed a copy short until the stopped node was back.

## The cause

A node joins 16 shards at a time, or `moves_at_once` from a live neighbour. A shard without a
majority admits nobody, and so kept its place.

## The fix

Shards for which a majority of the map's owners is down have limits of their own. A first fix let
them wait for all others, but a review saw that a shard behind a cut link only seems to have no
majority.

An owner that is up and empty still counts as up, since nodes do not tell other regions what they
hold. So others still waited behind a shard that a majority had lost for good. A repair that has
heard no leader for 20 s now gives up its place. A move from a live neighbour keeps it.

## The test

`a_shard_without_a_majority_holds_up_the_joining_of_no_other`,
`a_shard_that_seems_to_have_no_majority_waits_for_no_other` and
`a_repair_that_hears_no_leader_holds_up_no_other_for_good`.

## The cost

When the majority returns, a node may for a while be copying twice as many shards as its limit.
After a long stall of the log it may be copying all of them, within the limits on snapshots.
