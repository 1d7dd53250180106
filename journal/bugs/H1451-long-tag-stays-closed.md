# H1451: a long tag stayed closed for good

**Who found it.** A test of the fixes to backups.

**How it showed.** `restore --match` was killed while it deleted a player whose tag was a UUID. No
later run could open the tag, so scans and backups failed. Release 0.4.0 did not have this.

**Cause.** A gate holds a tag's first 32 bytes. The tool took the rest from the backup, which lacked
this tag.

**Fix.** A node finds the whole tag among the shard's keys. If it has none left, a run with the same
patterns opens the gate.

**Test.** `a_long_tag_that_the_backup_lacks_is_opened_by_the_next_run`.

**Cost.** One more kind of request.
