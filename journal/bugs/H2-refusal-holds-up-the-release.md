# H2: keys stayed locked behind the refusal of a large request

## How it showed

Two requests across shards had one token, and one of them needed too much data. The other was
acknowledged, and its keys then stayed locked for good.

## The cause

The refusal is stored under the token, so it waits while the token is locked. It was sent in the
session of the steps, where the release of that lock followed it.

## The fix

The refusal goes in the plain session, like every other write that can wait for a lock.

## The test

`a_release_does_not_follow_a_refusal_that_may_wait_for_it`.

## The cost

A refusal that cannot reach its shard now ends with `UNKNOWN` after the usual timeout, where it used
to wait without end.
