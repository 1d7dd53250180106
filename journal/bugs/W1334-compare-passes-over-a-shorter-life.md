# W1334: `compare.py` passed over keys with under a minute at stake

## How it showed

An outside test of the clients found it. A session with 60 s in Redis and 8 s in Onetrip was no
finding.

## The cause

The slack for RedisShake's delay counted in both directions, and for extra keys on the way back.

## The fix

A key may end a minute later in Onetrip, but only 2 s earlier. The way back has no slack.

## The test

`test_a_key_may_end_a_little_later_in_onetrip_but_not_earlier` in `clients/tests/moving.py`.

## The cost

None.
