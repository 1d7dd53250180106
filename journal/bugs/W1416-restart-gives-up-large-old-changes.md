# W1416: after a restart, the feed gave up large old changes too soon

**Who found it.** A review of the journal.

**How it showed.** With 80 large entries followed by 10,000 small ones, giving up a tenth of the
bytes would drop all the large ones.

**Cause.** Only the sum of the kept bytes was saved, and it was spread evenly over the entries.

**Fix.** The node saves all its samples of bytes and indexes. A disk that is short of room still
gives the feed's log up before a write is refused, as promised.

**Test.** `large_old_entries_go_no_sooner_than_their_bytes_require_after_a_restart`. The saving
itself has no test.

**Cost.** A save of a few bytes for each sample and shard, 128 times for each `feed_log_mb` of log.
