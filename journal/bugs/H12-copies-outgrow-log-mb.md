# H12: the log's `.rewrite` files outgrew `log_mb`

**How it showed.** They grew in proportion to all that was written, and stayed.

**Cause.** raft-engine rewrites its copies once 60% are dead, but it counts entries. A few thousand
small live ones kept thousands of large dead ones.

**Fix.** After a purge we have the copies rewritten if they take over a quarter of `log_mb`, and
over twice what the last rewrite left (`storage/src/log/purging.rs`). That call panics at a wrong
checksum, so the node takes that panic for damage. raft-engine's version is now pinned.

**Test.** `many_small_copies_that_are_live_do_not_keep_large_dead_ones` and
`a_damaged_copy_that_is_rewritten_is_called_damaged`.

**Cost.** If over a quarter of `log_mb` is live in the copies, about a hundredth of the time goes on
rewriting them in vain.
