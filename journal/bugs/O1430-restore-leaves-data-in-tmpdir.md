# O1430: an interrupted restore left users' data under TMPDIR

**Who found it.** An outside test of backups.

**How it showed.** 181 MiB stayed after Ctrl-C.

**Cause.** The folder was deleted only when it was dropped.

**Fix.** SIGINT and SIGTERM delete it. Each such folder is locked, and the next run deletes those
that are not.

**Test.** `an_interrupted_restore_leaves_no_data_behind_and_resumes_though_points_were_added`.

**Cost.** None.
