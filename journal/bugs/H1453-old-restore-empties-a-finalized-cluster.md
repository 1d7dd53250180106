# H1453: the restore of 0.4.0 emptied a finalized cluster, and got no further

**Who found it.** A test of the fixes to backups.

**How it showed.** Its `restore --replace`, with one address in `--at`, left the cluster cleared and
closed.

**Cause.** It first reads the cluster's status after the shards are cleared, and cannot parse
version 0.5.

**Fix.** A finalized node refuses that program's first request. The new program then sends another.

**Test.** `a_restore_by_the_program_of_0_4_is_refused_at_its_first_request`.

**Cost.** One more request in each restore.
