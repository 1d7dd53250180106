# O7627: An answered message is passed after its publisher has reconnected

**Found by** an outside test of [the fix for O7620](O7620-fixes-of-order-lose-messages.md), which caused it. It is open.

**How it shows.** All clients are at one node. A package reconnects, later publishes `begun`, and gets 1. Only then another client publishes `over`.
The subscriber hears `over` first. No message is lost, and each connection's order holds, but Redis would keep this order too.

**Cause.** A node holds the first messages of each new epoch for a round trip to every node, even if the publisher has come back to the same node.
Their `PUBLISH` is answered at once, and others' messages are not held.

**What would fix it.** The `PUBLISH` could be answered only once its own node has let it through. That has not been tried. We kept the hold, since
without it counted messages were lost.

**Test.** `known-issues/slow/O7627-answered-message-is-passed-after-a-reconnect.py`, which is expected to fail.
