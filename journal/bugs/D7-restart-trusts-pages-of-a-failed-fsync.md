# D7: after a failed fsync, a restart trusted pages that never reached the disk

**How it showed.** It was found by reading. In the fault test, the node carried on from a batch that
only the kernel had, and its log was unreadable after the next power cut.

**Cause.** After a failed fsync Linux keeps the pages and marks them as clean, so the next fsync
succeeds without writing them.

**Fix.** A start syncs the newest file of each queue, drops its cached pages, and only then recovers
(`storage/src/log/files.rs`). RocksDB needs nothing, since it writes a new manifest at each start.

**Test.** `what_a_failed_fsync_did_not_write_is_not_trusted`. It plays the kernel's part, and no
real disk was made to fail.

**Cost.** A start reads two files from the disk that might have been cached.

**The review.** No test failed if the start's sync was left out.
`what_a_start_found_after_a_kill_survives_a_power_cut` now does.
