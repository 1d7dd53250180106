# H2920: a burst of messages from another node held up blocking pops

**Who found it.** An outside test of the fix of [H2004](H2004-pubsub-stalls-a-node.md).

**How it showed.** One node published 100,000 messages to 300 subscribers of another. For half a
minute, pops at the second node got nil beside an element, if the first led their shard.

**Cause.** A node does not read a publisher's line while its subscribers are far behind. Pops, stale
reads and pings used that line too.

**Fix.** Pub/sub dials lines of its own.

**Test.** `a_burst_from_another_node_holds_up_no_pop`.

**Cost.** A node that has subscribers, and also pops or stale reads, has one more connection to each
of those peers.
