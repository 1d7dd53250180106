# D1403: `restore --until` gave a moment far older than it printed

**Who found it.** An outside test of backups.

**How it showed.** `backup --follow` was paused for 25 s while it marked a point. That point was
dated at its waking.

**Cause.** The tool dated a moment when it read the answer, however late that was.

**Fix.** The node notes an instant at which all leaders were pausing, and the tool asks how long ago
that was. If that question takes over a second, the moment is given up for another. Storing the
times before and after the marking would have needed new formats, and would have refused more times
whenever a node is slow.

**Test.** `a_backup_is_dated_by_its_moment_though_the_answer_is_late`.

**Cost.** One more request to the nearby node for each point. Until an upgrade is finalized, nodes
tell no age, and a marking that takes over 5 s is repeated.
