# H17: a clock that was stepped back stopped a throttled store

**How it showed.** With `store_mb_per_s = 64`, a step of an hour during a flush stopped the node's
writes.

**Cause.** RocksDB's rate limiter sleeps until a time on the wall clock.

**Fix.** The program has a `pthread_cond_timedwait` of its own, which sleeps by the monotonic clock
and for a second at most (`storage/src/store/timed_wait.rs`). The limiter then looks at the time
again.

**Test.** `a_wait_by_the_wall_clock_wakes_to_look_at_the_time_again`. It makes the limiter's call
itself, and only the reproducer stepped a clock under RocksDB.

**Cost.** The program needs glibc 2.30 or later. With another C library the bug remains.
