# D1454: a resumed backup deleted an operator's file in its folder

**Who found it.** A test of the fixes to backups.

**How it showed.** A file called `ticket #4711` was gone. Release 0.4.0 did not have this.

**Cause.** The fix of O1435 took every name that ends in `#` and a number for a draft.

**Fix.** Drafts are looked for only under the names that a backup writes.

**Test.** `a_backup_starts_again_if_every_replica_has_restarted`.

**Cost.** None.
