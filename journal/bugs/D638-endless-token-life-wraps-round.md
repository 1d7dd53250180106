# D638: an endless token life wrapped round to none

**How it showed.** A Rust client kept its tokens for 2^61 s. A repeat under one ran a second time.

**Cause.** The life was cut to the low 64 bits of its milliseconds, which were all zero.

**Fix.** It stops at the largest number, to which the leaders' timers add without wrapping.

**Test.** `a_life_that_is_too_long_to_count_is_endless` in `crates/client/src/pipeline.rs`.

**Cost.** None.
