# D3422: `compare.py --delete` misread patterns

**How it showed.** An outside test of the clients noted that `[^a]` meant something else than in
Redis. `--delete '[^a]*'` deleted just the keys that it was meant to spare.

**Cause.** It used Python's patterns for file names, which negate by `!` and have no backslash.

**Fix.** It reads patterns as `SCAN` does.

**Test.** `test_a_pattern_deletes_the_keys_that_redis_lists_for_it`.

An older test wrote a pattern as `[!b]*`, and so failed with this fix. It now writes `[^b]*`.
