# W1414: a backup had an effect without its cause

**Who found it.** An outside test of backups.

**How it showed.** A copy that was made from the feed, or under READONLY, was ahead of its source in
the backup.

**Cause.** Without read leases, a leader went on committing behind its marker. The feed, stale reads
and tracking showed those entries.

**Fix.** It commits nothing behind the marker during its pause, with or without leases.

**Test.** `a_leader_commits_nothing_behind_a_marker_during_its_pause`.

**Cost.** The feed pauses for as long as replies do.
