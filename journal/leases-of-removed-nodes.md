# Leases of removed nodes

## The problem

A node gives data only under a lease on the users, which any node of each of a majority of regions could
renew. A change of users waits until the present nodes that lack it are in a minority of regions. Two nodes
that held different shards were cut off together, and removed. They then renewed each other's leases for
ever ([S1508](bugs/S1508-removed-node-serves-revoked-passwords.md)).

## The options

Only the last was built. The others fell to these cases, on paper.

| Option | The case against it |
|---|---|
| Wait for removed nodes too | After two dead nodes in two regions of three, no password could ever be changed. |
| A node that has lost its lease may not vouch | The two never lose it, if they are cut off together. |
| Ask a majority of some shard's owners | Two nodes that were just added own the same shards, and can be removed without ever voting. |
| Count only nodes whose replicas have a leader | After a restart that waits for the operator, nobody has a leader, so no admin's password could end the wait. And a paused node believes in its leader when it wakes. |
| Ask only a majority of one's own shard's voters | A node whose own shards are all down would stop serving the others. |
| A read of the map for each renewal | One shard's outage would stop all shards. |
| **A node vouches only while its fellow voters answer it** | Chosen. It rests on round trips of heartbeats, and needs no leader. |

## What that rule first got wrong

- **A leader whose followers reach only it** lost its lease, since they cannot vouch. So the answers of a
  majority of a node's own voters are enough by themselves.
- **That shortcut trusted an old list of voters.** Node A is replaced while cut off, and node B later. A
  still takes both for voters. B's map shows that A is leaving, so the shortcut counts only voters that the
  map still wants. For the same reason a replica that the map no longer wants seats its node only while it
  has a leader. Asking that of all voters would have stopped a cluster that lost a node during a replacement.
- **An emptied node has no voters,** and an emptied majority needs `trust-disks`. So a node that every
  present node answers is seated too.

The argument assumes that a voter which helps to replace another has heard the map that asks for it. That map
reaches it over the same links, long before the copy ends, but nothing enforces it.

## The cost

A node that reaches a majority of regions only through nodes that reach none of their own shards' majorities
has no lease. It cannot tell them from removed nodes. A node vouches for 5 s after its voters last answered,
so for a minute after a removal a change of users waits 10 s and not 5 s. Heartbeats are no larger.
