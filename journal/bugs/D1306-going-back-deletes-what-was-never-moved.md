# D1306: going back deleted keys that had never been moved

## How it showed

An outside test of the known bugs found it. `compare.py --back --repair` deleted a stream from the
Redis.

## The cause

It deleted every key that only the Redis had.

## The fix

It never deletes or overwrites a key that does not fit into Onetrip. A key that was filtered out
looks just like one that the game has deleted, so the others go only if `--delete` names them, and
are first written to a file. We weighed keeping step 4's patterns in Onetrip, but that misses keys
which others write to the Redis later.

RedisShake's rounding of scores is its own, and step 4 mends it.

## The test

`test_going_back_deletes_only_what_it_is_told_to_and_keeps_a_copy` in `clients/tests/moving.py`.

## The cost

The operator gives one more flag.
