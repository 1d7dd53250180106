# H1750: a node that no shard needed could void the note of a clean stop

An outside test of [the notes](H1704-clean-stops-leave-a-majority-waiting.md) found two waits that
0.4.0 did not have. In one, a node stopped cleanly beside a hung disk, and the hung node was then
killed. In the other, a region was cut off, and a node that shared no shard with the stopped one
restarted.

## The cause

Every running node of another region was a custodian, and each of them must confirm the note.

## The fix

The note names only nodes that are not stalled and vote in one of its shards, unless those are too
few. No rule of safety depends on which nodes the custodians are. A custodian that shares just some
shards still voids the note for all of them.

## The tests

The scenarios `stalled_node_is_no_custodian` and `node_of_other_shards_is_no_custodian`.
