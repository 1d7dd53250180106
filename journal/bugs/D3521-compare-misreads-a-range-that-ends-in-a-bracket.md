# D3521: `compare.py` misread a range that ends in a bracket

**How it showed.** An outside test of the fix of D3422 noted that Redis takes `_-]` in `[_-]*` for a
range. `--delete` with that pattern deleted keys that `SCAN` does not list for it.

**Cause.** It ended a class at the first `]` that has no backslash.

**Fix.** It looks for a range first, as Redis does.

**Test.** `test_a_pattern_deletes_the_keys_that_redis_lists_for_it`.

**Cost.** None.
