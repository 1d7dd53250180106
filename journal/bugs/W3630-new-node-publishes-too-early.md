# W3630: a node that had just started published before it knew its peers' subscribers

An outside test of clients added three nodes to a cluster with five subscribers, and published at each
new node from its first answer on. 25 of about 270 messages missed a subscriber, and PUBLISH counted
too few. A restarted node had the same gap, of about 0.2 s. Release 0.4.0 has the bug too.

## The cause

PUBLISH needed only the node's lease. A node learns of subscribers when each peer dials it and tells
its interests, and nothing waited for that. Likewise, a new node confirmed a SUBSCRIBE without the
peers whose first heartbeat had yet to come.

## The fix

After a start, messages and PUBSUB wait until each peer has told all its interests, has said that it
has never had a subscriber, or is down and cannot be dialed. They wait for 3 s from the first lease at
most. Until then a SUBSCRIBE also waits for the peers that are not known to be down.

There is no new message. `Sync(0)` asks the question, and `Synced(u64::MAX)` says no. A node of 0.4.0
echoes the 0, which is ignored. Any other `Sync` now means that all of its sender's interests have been
told, as it did in 0.4.0.

We did not have every node always tell its interests, since a cluster without pub/sub would then keep
two more connections between each pair of nodes.

## The test

`a_restarted_node_counts_every_subscriber_from_its_first_message`.

## The cost

A node dials each peer once more at its start. Its first messages, and the replies of the scripts that
publish them, wait for a few round trips. They wait the whole 3 s if a peer is silent, or runs 0.4.0
and has had no subscriber.
