# O1436: interrupted backups took the place of one that could be resumed

**Who found it.** An outside test of backups.

**How it showed.** A folder backup that was run again after 28 s started from nothing.

**Cause.** A node kept four backups, and dropped the one that was idle longest.

**Fix.** Only active backups count towards the four, and none is dropped before its lease ends. A
backup to a file is released at SIGINT and SIGTERM.

**Test.** `interrupted_backups_keep_their_places_and_leave_room_for_new_ones`.

**Cost.** Killed backups keep overwritten data on the disks for their whole 15 minutes.
