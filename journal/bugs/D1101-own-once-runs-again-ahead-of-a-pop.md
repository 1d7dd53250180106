# D1101: a write under its own ONCE ran again while a pop behind it waited

## How it showed

An outside test of the client packages sent `ONCE order INCRBY` and `BLPOP jobs 0` in one pipeline.
Once the token had expired, the next repeat added the gold again.

## The cause

`gather` submitted such a command though the client had its reply.

## The fix

`once` answers SKIPPED for an answered place, as all reads, effects and blocks now do.

## The test

`an_answered_command_under_its_own_token_is_skipped`.

## The cost

None.
