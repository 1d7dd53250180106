# O1438: raising `feed_retention_s` did nothing for a consumer that was away

**Who found it.** An outside test of the operator's tools.

**How it showed.** Its cursor got FEEDGAP after the old time.

**Cause.** How long the feed counts as in use was fixed at the last read.

**Fix.** A node extends that time by as much as the setting rises.

**Test.** `a_raised_retention_holds_for_the_cursors_that_are_out`.

**Cost.** None.
