# H253: FEED NOW timed out behind a long ledger

**How it showed.** In W7's reproducer, `FEED NOW` answered `TRYAGAIN` after 10 s in two rounds of
three.

**Cause.** It read the ledger a megabyte at a time, and each page waits for a commit. With up to 49
attempts of a megabyte each, one pass took 2 to 5 s, and it needs two or three.

**Fix.** A page now passes up to 16 MiB of the ledger, as a lock resolver's scan does, and ends
sooner only if its ids fill a megabyte. Four rounds of four were then answered, in 4 to 7 s, most of
which is the wait for an election and for the lock resolver. A ledger of hundreds of megabytes can
still take too long.

**Test.** `a_lock_behind_a_long_ledger_is_found` counts the pages.

**Cost.** One page can hold a shard's thread for as long as a lock resolver's scan does.
