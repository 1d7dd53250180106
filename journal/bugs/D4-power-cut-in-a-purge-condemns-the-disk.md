# D4: a power cut during a purge condemned the disk

**How it showed.** One block that had never been synced was lost, and the node called its log
damaged.

**Cause.** raft-engine writes several batches of copies for one fsync, but looks for a torn write
only in the last. A torn one before it replaced the intact entries that it was copied from.

**Fix.** Each write to a `.rewrite` file is synced (`storage/src/log/files.rs`).

**Test.** `a_power_cut_in_a_purge_is_no_damage`.

**Cost.** A purge syncs after about every 128 KB that it copies, where it synced after 512 KB or
more. No write waits for those, but they share the disk. We did not time it.

**The review.** With the fix undone, that test passed in both of two runs. Only a torn copy of a copy
does harm, and the workload seldom dies in one.
`a_power_cut_while_copies_are_copied_again_is_no_damage` aims at that moment, and fails without the
fix.
