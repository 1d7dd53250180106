# O1520: messages between two healthy nodes were lost with their relay

## How it showed

An outside test replaced a node, and a subscriber on the new one got no message from other regions.
A test of the core then recorded a gap at an added node, while its neighbour was being removed.

## The cause

A publisher's node sent one copy to each region, to a relay that passed it on. Messages were lost
whenever that relay left, stopped or stalled, and when a message overtook another as the relay
changed.

## The fix

Each message goes straight to each node that wants it. We weighed changing the relay ahead of a
removal, which still loses messages when one fails. Nodes still pass on what a node of 0.4.0 sends
them.

## The test

`a_subscriber_needs_no_other_node_of_its_region`.

## The cost

A message crosses to a region once for each of its nodes that has a subscriber, where it crossed
once.
