# O7355: a restart during a backup kept deleted values in the tables

**Who found it.** An outside test of storage.

**How it showed.** A key was deleted during a slow backup, and its node was restarted. The value stayed in a table for good.

**Cause.** The last level kept the value beside its tombstone, for the backup's snapshot. RocksDB rewrites such a table only when a snapshot is
released.

**Fix.** Each round takes a snapshot and releases it. Compacting only the tables with tombstones would miss overwritten values.

A restart also forgot a sweep of the blob files that had begun more than ten minutes before. A start now sweeps those that are older than the
last such round.

**Tests.** `a_value_that_a_backup_has_kept_is_erased_though_a_restart_ends_the_backup` and
`a_start_goes_on_with_the_files_that_a_sweep_had_not_replaced`.

**Cost.** A table that was moved to the last level without being rewritten is rewritten once, as a backup already had it be.
