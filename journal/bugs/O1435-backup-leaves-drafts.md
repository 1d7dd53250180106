# O1435: a resumed backup kept the half-written parts of its first run

**Who found it.** An outside test of backups.

**How it showed.** Drafts of several megabytes stayed beside the parts.

**Cause.** The library's listing hides them.

**Fix.** They are found by a walk of the folder. `--follow` also deletes the parts of a point that
an earlier run never finished.

**Test.** `a_backup_starts_again_if_every_replica_has_restarted`.

**Cost.** None.
