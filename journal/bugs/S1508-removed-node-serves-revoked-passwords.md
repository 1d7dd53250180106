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

In 0.5.0, removed nodes that had all missed their removal could still renew each other's leases, if they
lay in a majority of regions. [Only a node that has a seat](../leases-of-removed-nodes.md) now vouches
for a map.

## The test

`a_node_that_was_removed_gives_a_revoked_password_nothing`, and the scenario
`removed_nodes_renew_no_lease_on_the_users`, which fails under the break `RemovedNodeVouches`.

## The cost

Such a change takes 10 s longer in that minute, and in the first minute of a node whose cluster has
ever removed one.
