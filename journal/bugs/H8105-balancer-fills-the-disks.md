# H8105: shards that moved by themselves filled every region's disks

**Who found it.** An outside test of the operator's tools.

**How it showed.** Shards had 60 MB, and disks were 30 MB from being nearly full. Under uneven reads, all regions
exchanged the same two shards, and writes were refused in 9 of 60 s.

**Cause.** The balancer knew neither the shards' sizes nor the nodes' room.

**Fix.** It asks for both, and gives a node only what fits twice above the mark. The second half is for the reserve,
which grows with the store, and for the shard's own growth. Moving a minority of regions at a time would only have put
the refusals off until the next region's turn, so that was not built.

**Test.** `no_node_is_given_more_than_it_has_room_for`.

**Cost.** One more question to each node at each look. Nodes with little room keep an uneven load.
