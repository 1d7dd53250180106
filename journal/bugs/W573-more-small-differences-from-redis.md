# W573: more small differences from Redis were not listed

## How it showed

A review compared scripts and odd arguments with Redis 7.0.15, and found about twenty more of
[W12](W12-small-differences-from-redis.md)'s kind.

## The cause

The random comparisons with Redis never draw them.

## The fix

These now match: a NUL in a range's score, line breaks and NULs in `redis.error_reply`, the
arguments of `redis.log`, `redis.REDIS_VERSION`, `tostring(cjson.null)`, an error whose `err` is a
number, the sign of a NaN of 32 bits, `math.frexp` of an infinity, and `[[` within a long string.
The others change no stored data, and are listed in `docs/redis-differences.md`.

## The test

The last lines of `scripts_agree`.

## The cost

None.
