# O1431: a restore could not be resumed once its folder had a new point

**Who found it.** An outside test of backups.

**How it showed.** The second run was told that the cluster has a part of another backup.

**Cause.** Each run took the last point anew.

**Fix.** A run with neither `--until` nor `--replace` takes the point whose checksum the cluster's
gate has.

**Test.** `an_interrupted_restore_leaves_no_data_behind_and_resumes_though_points_were_added`.

**Cost.** None.
