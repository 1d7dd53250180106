# W1410: a restore point held keys that an earlier FLUSHDB had removed

**Who found it.** An outside test of backups.

**How it showed.** A folder that was begun during a long flush restored 7 strings that the cluster
no longer had.

**Cause.** A point hid flushed keys only if the flush began after the backup. But the sweep rewrites
a flushed key's header.

**Fix.** Backups, points and salvages share `without_flushed`. The overlay first takes the flush's
cell and marks from the earlier cells.

**Test.** `backups_points_and_salvages_hold_what_the_shard_serves`.

**Cost.** None.
