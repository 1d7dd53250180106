# W776: the example's auditor kept scores that had been removed

## How it showed

After a `ZREM` from the leaderboard, or a `FLUSHDB`, the books of `game.py` still had the scores.

## The cause

The auditor passed over `zrem`, and took `del` to be about wallets alone.

## The fix

It applies both to its scores.

## The test

`test_the_auditor_forgets_scores_that_are_removed` in `examples/check.py`.

## The cost

None.
