# W3564: a leaving subscriber misses messages from a node of 0.4.0

This bug is open.

**Who found it.** A test of the fix of [W1221](W1221-publish-counts-a-leaver.md).

**How it shows.** A subscriber that left missed 5,436 of the 10,000 messages that had counted it. The
publisher's node ran 0.4.0, and the subscriber's neighbour was paused for a moment. With the new release
on every node it missed none.

**Cause.** A node of 0.4.0 sends a message to one node of each region, which passes it on. Its word that
it has heard of the `UNSUBSCRIBE` goes straight, and can overtake the message.

**Why it is not fixed.** The subscriber's node cannot know what is still on its way. It would take a new
message between nodes, for a bug that 0.4.0 has everywhere and that ends with its last node.

**Test.** `known-issues/slow/W3564-leaver-misses-messages-of-0-4-0.py`, which is expected to fail.

## Closed in 0.6.0

What remained needed a node of 0.4.0, or a cluster that still had its version. Neither can run beside
0.6.0, so the entry and its program are gone.
