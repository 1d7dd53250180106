# H639: the largest timeouts and bounds overflowed

**How it showed.** A Rust client that gave `u64::MAX` and `usize::MAX` in its settings, to mean "never",
panicked at its first command. So did `onetrip bootstrap --wait` with the largest number.

**Cause.** The timeouts were added to times, and the bounds were multiplied, with no check.

**Fix.** A timeout is cut to a hundred years or so, and the products stop at the largest number. A
node's config already has a range for each duration, and the commands that take a time to live
already refuse one that would overflow.

**Test.** `the_largest_timeouts_and_bounds_mean_never` in `crates/lab/tests/clients/library.rs`.

**Cost.** None.
