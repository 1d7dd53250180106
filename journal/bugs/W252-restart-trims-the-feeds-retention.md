# W252: a restart trimmed the feed's retention

**How it showed.** With `feed_log_mb = 100`, a node kept the last 1,060 writes of 50 kB, and only
1,000 if it had restarted. That happened in one run of three. Older cursors got `FEEDGAP` early.

**Cause.** After a restart the node took the size of the log's files for that of the entries that it
kept. The files also hold entries that have been given up and not yet purged.

**Fix.** The node saves how many bytes it keeps, whenever that has changed by a 128th of the bound,
and starts from that. No run of three lost any. Entries from before a restart were still taken to be
alike in size, until [W1416](W1416-restart-gives-up-large-old-changes.md).

**Test.** `a_restart_gives_up_nothing_that_was_kept_though_the_files_hold_more`. The saving itself
has no test, since what a real node keeps varies by more than this with the speed of its writes.

**Cost.** Up to four small saves a second while the feed is in use and the amount changes.
