# O3: a node that was added but never ran blocked other nodes' restarts

## How it showed

After `onetrip node add` with a wrong address, nodes of other regions that restarted never served,
though every voter was up. `onetrip node remove` could then not commit either.

## The cause

A voter that was replaced while it was away still calls itself a voter. So a region vouched only if
the shard's owner in the map answered too, and an added node owns shards from the first moment.

## The fix

An added node is awaited only once some node has heard it run (`is_missed` in
`node/machine/vouching.rs`). It becomes a voter only by the consent of a majority, which has heard
it by then, and every answer to a starting node carries what its sender has heard.

An added node that ran and then died was still awaited. Since
[O190](O190-disk-lost-long-ago-holds-up-a-restart.md), the voter's answer is enough.

## The test

`an_added_node_that_is_no_voter_is_not_awaited` restarts two regions of three, and then all three.

## The cost

None.

## The review

A review looked for a voter that is wrongly taken for a node that never ran, and found none.
