# H110: replaced entries kept a deposed leader's log over `log_mb`

**How it showed.** A review of [D6](D6-flipped-bit-revives-replaced-entries.md) cut a leader off
with 138 MB of entries, and let the next leader replace them. With `log_mb = 64`, the quiet node
kept 105 MB of copies of them. Before that fix it kept 2 MB.

**Cause.** Since that fix, replaced entries stay on the disk until the log is compacted past them.
The replica did not count them, so a quiet shard never had a reason to compact.

**Fix.** Their size counts towards what the replica retains, as part of the entry that replaced
them (`protocol/src/replica/raft/log.rs`).

**Test.** `replaced_entries_count_as_retained_until_the_log_is_compacted_past_them`.

**Cost.** A deposed leader may give its older entries up sooner. The count is not saved, so if the
node restarts in the minute before its store is flushed, the replaced entries stay until the shard
has written half of what it may retain.
