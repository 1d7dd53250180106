# H3380: one cut link kept a region from writing

**Who found it.** The simulator, in seed 33800708 with `--harsh` at 59448381, while we tried its
[unexplained failures](../loosened-tests.md) again. The bug came after 0.4.0.

**How it showed.** A node's disk had stalled, and its link to the leader was cut before it could say
that it was well. Its region then took no write for as long as we watched, though it reached a
majority. Five seconds are promised.

**Cause.** The lead moves if a region is cut off from the leader and reached by another. The leader
looked for such regions only among its silent followers. But around a restart, ballots are relayed
across a cut, and each one ended the silence before the move was due. The node did not count as
working either, since its last word was that it was stalled.

**Fix.** A region is cut off if we do not reach it and another working one does, whatever we hear
from it.

**Test.** `a_node_that_restarts_behind_a_cut_link_after_a_stall_is_served`, with default settings.

**Cost.** None.
