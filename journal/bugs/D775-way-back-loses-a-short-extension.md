# D775: the way back to Redis lost a short extension of a time to live

## How it showed

A key's time to live had been extended by 50 s since the switch. `compare.py --back --repair` ended
with no findings, and left it to expire 50 s early in the Redis. All other keys were equal, though
the script and the nodes had been killed several times.

## The cause

Times within a minute of each other counted as equal. That allows for RedisShake's delay, which only
the way there has.

## The fix

With `--back`, times must be equal.

## The test

`test_the_way_back_has_a_time_to_live_that_was_extended_a_little` in `examples/check.py`.

## The cost

The way back also copies, once, each key whose time RedisShake had shifted.

## The review

It was reviewed by reading only, with W776 and D777, and nothing was found.
