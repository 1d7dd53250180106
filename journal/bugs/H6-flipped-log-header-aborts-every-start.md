# H6: one flipped bit in a log file's header aborted every start

**How it showed.** The node failed to allocate memory at each start, and never set its data aside.

**Cause.** No checksum covers the header's alignment, and raft-engine reads up to the next multiple
of it.

**Fix.** A start checks that each file's alignment is zero, and otherwise calls the log damaged
(`storage/src/log/format.rs`).

**Test.** `no_flipped_bit_in_the_newest_files_header_ends_the_process`.

**Cost.** None.
