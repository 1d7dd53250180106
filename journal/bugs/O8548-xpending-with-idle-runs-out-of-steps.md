# O8548: XPENDING with IDLE runs out of steps (open)

**Who found it.** An outside test, at 50,000 pending entries.

**How it shows.** `XPENDING key group IDLE ms - + count` gets the error for too many steps if it must look at over about
17,000 pending entries to find `count` idle ones. Nothing is changed.

**Cause.** An entry's time of delivery is in its own cell, and reading one by name costs about 280 steps.

**Why it is open.** No fix was built. A walk over those cells would cost 40 steps each, but would pass every acknowledged
entry that the store has not yet compacted away. No count of steps bounds that, so it could hold a thread for seconds, and
it would only move the limit to 120,000. A real fix keeps the oldest time of delivery in each node of the group's tree.
That changes a stored form, and makes each delivery rewrite a path of that tree.

**Test.** `idle_entries_are_looked_for_among_any_number_of_pending_ones`, which is expected to fail.
