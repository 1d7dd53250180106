# H3181: an added node never gets the map

## How it shows

An outside test of the operator's tools added and replaced nodes at random in a cluster of one region.
The 26th node, whose config named only nodes that were gone, waited for its id until the test gave up.

## The cause

Silent nodes get the map in turns. A busy node picked the receivers of its news by one round's turn,
and attached the map by the next round's. If no other node was left out, that also put its regular
heartbeat off. With over 16 ids, the two turns need never meet.

## The fix

The round is counted up after its heartbeats have been sent.

## The test

`a_busy_node_sends_its_map_to_a_silent_one_however_many_have_come_and_gone`.

## The cost

A busy node sends the map to silent nodes more often, but still to at most eight in a round.
