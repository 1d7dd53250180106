# W2921: during a burst, `UNSUBSCRIBE` passed a message that had counted its subscriber

**Who found it.** An outside test of the fix of [H2004](H2004-pubsub-stalls-a-node.md).

**How it showed.** Behind a burst on another channel, a `PUBLISH` at another node answered 1. The
subscriber then left, and never got the message.

**Cause.** A node gives up on a peer's answer after 3 s, even if it was not reading that peer's line.

**Fix.** For an `UNSUBSCRIBE`, those 3 s count from when the backlog was last too long.

**Test.** `a_subscriber_that_leaves_gets_its_messages_from_behind_a_burst`.

**Cost.** Beside a silent peer that still seems up, an `UNSUBSCRIBE` waits until the burst is over.
