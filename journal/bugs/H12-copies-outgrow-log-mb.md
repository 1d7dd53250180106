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

**The reproducer.** It gives up if 2,000 MB take over 150 s, and did so three times on a crowded
machine. No fix had slowed it: side by side, b542b10 gave up after 1,600 MB with 61 MB of copies,
and f25aecf finished in 132 s with 8 MB. For 500 MB they took 40 and 52 s, and 39 and 51 s. With
[S95's fix](S95-long-reads-exceed-a-small-budget.md) that was 53 and 61 s, and the whole reproducer
then gave up once and passed once, both at a load of about 95.
