# D1404: `restore --until` passed over a point that it could not read

**Who found it.** An outside test of backups.

**How it showed.** With the wanted point damaged, or S3 failing for it, the one before was restored,
and the command exited with 0.

**Cause.** Any error was dropped if the point before was within 10 s.

**Fix.** It fails, and names the time up to which the folder is whole. Only that very time needs no
later point.

**Test.** `a_time_that_the_backup_lacks_and_damaged_changes_are_refused`, which used to expect the
old behaviour.

**Cost.** None.
