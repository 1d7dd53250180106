# H1423: one hung follower stopped its region's backups

**Who found it.** An outside test of backups.

**How it showed.** A backup failed after 33 s, though the cluster served.

**Cause.** It insisted that its own region's replica confirm the marker.

**Fix.** After a second any replica will do, and stalled nodes are not read from.

**Test.** `a_backup_passes_over_a_follower_of_its_region_whose_disk_hangs`.

**Cost.** None.
