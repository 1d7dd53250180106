# O7408: leaders that could not reach each other timed pipelines out

**Who found it.** An outside test of replication.

**How it showed.** With three links of five regions down, every pipeline of 200 untagged keys failed after 10 s.

**Cause.** Leaders' messages to each other are not relayed, so each early decision waited in vain. A chain was shortened
several times, then failed three times more, and its next attempt began all that anew.

**Fix.** After one such failure the whole chain takes the steps one by one, and reads take locks. The medians are now
1.3 s for writes and 2.5 s for reads.

**Test.** `chains_are_served_while_the_leaders_cannot_reach_each_other`.

**Cost.** Reads that fail once without locks now lock all their keys. Each new chain still waits in vain once.
