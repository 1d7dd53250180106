# All nodes did their rounds of erasure at once

**Who found it.** A review of the code.

**How it showed.** Nobody has seen it do harm. A round rewrites the log's files and may sweep the store's, and no quorum can leave out a
slow disk if all are slow.

**Cause.** Rounds had a fixed length, and counted from each node's first start.

**Fix.** Each round comes up to a tenth early, by the node's seed. [The journal of erasure](../erasure.md#all-nodes-at-once) has the figures.

**Test.** `nodes_that_start_together_have_their_rounds_apart_and_none_late`.

**Cost.** Up to one more round in `erase_within_s`, and the log is kept for an absent member for up to a tenth less time.
