# H14: a running Rust client never followed a node to a new address

## How it showed

A node's `peer` address was changed in every config, and the nodes were restarted. A client that was
running never again got an answer from the shards that this node led.

## The cause

The change does not raise the map's version, and the client ignored any map that was no newer than
its own.

## The fix

The client keeps the last map from each node. Every two seconds, it dials each node that it cannot
reach at the next address that the connected nodes give for it. A link that works is left alone, so
nodes that disagree cannot make the client go back and forth.

## The test

`a_client_follows_a_node_to_its_new_address`.

## The cost

A client keeps one map for each node. It still cannot find a cluster whose nodes have all moved
while it could reach none.
