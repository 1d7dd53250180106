# H7353: after a restart, a round of erasure filled the node's own disk

**Who found it.** An outside test of storage. Reading the cause showed that an ordinary purge could do the same.

**How it showed.** A node kept 260 MiB of log for a member that was down, and had 123 MiB free. After a clean restart, its next round ended it
with "No space left on device", and so did the next start.

**Cause.** Both copy the log's live entries before they free a file, and reserve the room for that. But only entries that were appended since
the start counted as live.

**Fix.** `log/inherited.rs` reads the earlier entries once, in the order of the files, when a round or a purge first needs their sizes. That
replaces an estimate which only the feed's holds had. A round also needs 6 MiB for the files that it begins.

Reserving by the sizes of the files needs no reading. But a log of dead entries that is larger than the free space could then never be freed.
Copying a few files at a time would not help with the earlier copies, which raft-engine rewrites only as a whole.

**Tests.** `a_round_of_erasure_waits_for_the_room_to_copy_entries_from_before_a_restart`, and the same for a purge. Both fill their disk without the fix.

**Cost.** After each start the live log is read once more, in the background, and the first purge waits for that.
