# W2921: during a burst, `UNSUBSCRIBE` passed a message that had counted its subscriber

**Who found it.** An outside test of the fix of [H2004](H2004-pubsub-stalls-a-node.md).

**How it showed.** Behind a burst on another channel, a `PUBLISH` at another node answered 1. The
subscriber then left, and never got the message.

**Cause.** A node gives up on a peer's answer after 3 s, even if it was not reading that peer's line.

**Fix.** For an `UNSUBSCRIBE`, those 3 s at first counted from when the backlog was last too long. On a starved
machine that was not enough: the test failed 8 of 8 times with 16 copies on four cores, since a line can be slow with no
backlog. It now waits for every line that has ever brought anything, until that answers or closes.

**Test.** `a_subscriber_that_leaves_gets_its_messages_from_behind_a_burst`.

**Cost.** Just after a peer has fallen silent, an `UNSUBSCRIBE` waits for up to 5 s, and not 3 s.
