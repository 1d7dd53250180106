# W7612: the alerts missed a closed cluster and a failed backup

**Who found it.** An outside test that ran Prometheus.

**How it showed.** A restore broke off, and 3,670 refusals counted as successes while no alert fired. A backup to standard output failed at its
last write, and still counted as taken.

**Cause.** A gate refuses with an ordinary reply. The backup was noted before its output was finished.

**Fix.** A gate's refusal counts as `TRYAGAIN`, and `onetrip_shard_serving` is 0 while the node's gates are shut. A backup is noted last.

**Test.** `a_cluster_that_a_restore_has_closed_shows_that_in_its_metrics` and `a_backup_that_fails_at_its_last_write_does_not_count_as_taken`.

**Cost.** A scrape reads one cell of each replica.
