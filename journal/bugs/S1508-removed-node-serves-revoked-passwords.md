# S1508: a removed node went on serving a revoked password

## How it showed

An outside test that recorded clients' requests removed a node that still ran, and then a user. The
user got new messages and list elements there, and for a few seconds stale reads. Another test found
that such a node swallowed its region's messages as their relay.

## The cause

The other nodes stopped dialing a removed node, so it heard of no more changes. But they kept the
connections that it had dialed, and took new ones. A change of users did not wait for its lease.

## The fix

The transport refuses a removed node on every lane, and ends its connections. For a minute after a
node learns of a removal, a change of users or settings also waits out one lease.

A removed node and other nodes that have all missed the removal can still renew each other's leases,
if they lie in a majority of regions and reach no other node. They then have only old data to give.

## The test

`a_node_that_was_removed_gives_a_revoked_password_nothing`.

## The cost

Such a change takes 5 s longer in that minute, and in the first minute of a node whose cluster has
ever removed one.
