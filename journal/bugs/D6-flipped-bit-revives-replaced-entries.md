# D6: one flipped bit in a purge's copies brought back entries that were never committed

**How it showed.** A wallet read its old value, and replicas differed.

**Cause.** Recovery takes damage in the newest `.rewrite` file for a torn write, and cuts the file
there. If that took the entries which had replaced others, the replaced ones filled the gap, and the
log had the right first and last index.

**Fix.** No index of a raft-engine group is written twice any more. Entries that replace others go
to a new group, and the replica's record lists its groups (`storage/src/log/segments.rs`). Whatever
is lost then leaves a group short, which every start checks. We weighed saving the file's synced
length, which a power cut can take back, and checking each entry's term, which would not have cured
[H5](H5-purge-panics-when-entries-are-replaced.md).

**Test.** `damage_to_a_purges_copy_does_not_bring_replaced_entries_back`.

**Cost.** A replica's record, which each of its saves writes, is a few bytes longer, and about 20
more for each replacement that its log still holds. Replaced entries stay on the disk until the log
is compacted past them. The data format is now 8.

**The review.** Several saves and replacements in one batch lost nothing in 3,876 cases of the fault
test. The entries that stay were a leak: see
[H110](H110-replaced-entries-keep-the-log-over-its-bound.md).
