# O161: a replica that had long been replaced still counted as lost

## How it showed

In the simulator, two of five nodes lost their disks and caught up, one after the other, while a
third was cut off. The other two then came back on copies from before all that, which no peer could
recognise. They and the third elected a leader of the old voters, and the logs split. Real peers
would almost surely have recognised copies of that age.

## The cause

A node said that any replica of an earlier disk was lost, for ever. That counts towards everybody,
even when the node's new replica is the very one that remembers.

## The fix

The node stays silent if its present replica of the shard knows that the lost one is no member, and
while that replica has yet to be opened. A node whose shard has gone elsewhere has no such replica
and still answers. That case is open: in the simulator the same story still splits the logs if both
emptied nodes are also replaced, and the copies are made unrecognisable. With ordinary copies the
peers set them aside, and nothing is lost. Answering only for shards that the node owns would close
it, but a power cut while a shard leaves an emptied node would then need the operator.

## The test

The scenario `replaced_replica_is_not_lost`, with the break `ReplacedCountsAsLost`.

## The cost

None that we know of.

## What is still open

The test `lost_replica_of_a_shard_that_has_moved_does_not_count` shows the case of a shard that has
gone elsewhere, and is expected to fail.

A review tried letting only the shard's owner in the map answer. That mended the test, but 21 of 308
random schedules then never settled. A node that no longer owns a shard cannot tell a move that has
ended from one that still needs its answer. The rule would also miss a shard that is on its way
back. A full fix needs the word of the region's present voter.
