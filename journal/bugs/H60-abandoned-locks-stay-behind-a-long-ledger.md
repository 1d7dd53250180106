# H60: abandoned locks stayed behind a long ledger

## How it showed

Once `FEED NOW` saw the whole ledger (W7), it timed out in all twelve rounds of that bug's
reproducer, where four clients keep deleting many long keys.

## The cause

A lock resolver's scan listed only the ledger's first megabyte. Large attempts that were alive
filled that, so it never saw an abandoned one for long enough.

## The fix

A scan reads up to 16 MiB, and lists the oldest megabyte. A ledger that stays longer than that could
still hide an attempt.

`FEED NOW` then answered in four rounds of six, in 6 to 8 s, and missed nothing. The other two still
got `TRYAGAIN` after 10 s, which is [H253](H253-feed-now-times-out-behind-a-long-ledger.md).

## The test

`a_lock_behind_a_long_ledger_is_found`.

## The cost

A scan of a ledger that is over 1 MiB reads more of it.
