# D24: the way back to Redis lost changes

## How it showed

The guide said to write the change feed into the Redis later. The feed then printed nothing.

## The cause

No step took a cursor, and a feed starts from when it is first asked for. Even a cursor lasts only
an hour.

## The fix

The way back is now `compare.py --back --repair`, which needs no preparation. For those who want a
shorter pause, the guide says when to take a cursor, and to follow it at once.

## The test

In `examples/check.py`, which `./test` runs:
`test_the_way_back_has_what_was_written_since_the_switch`.

## The cost

Without the feed, writes stop for as long as it takes to read every key.
