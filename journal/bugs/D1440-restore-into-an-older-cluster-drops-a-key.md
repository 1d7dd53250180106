# D1440: a restore into a cluster of an older version dropped a key

**Who found it.** An outside test of upgrades.

**How it showed.** A backup of 0.4.0 went into a cluster in which 0.3.0 still led. The restore
succeeded, and a sorted set had no members.

**Cause.** A restore writes cells as they are, and 0.3.0 misread a header that a job had marked.

**Fix.** A restore is refused if the backup's active version is higher than the cluster's. A
finalized cluster's backups have format 7, so the program of 0.4.0 refuses them too. Until then they
keep format 6, and are a way back.

**Test.** `a_backup_is_a_way_back_until_finalizing_and_is_then_refused_by_older_clusters`. The case
with 0.3.0 itself can no longer be set up.

**Cost.** Such a cluster must be finalized before it takes the backup.
