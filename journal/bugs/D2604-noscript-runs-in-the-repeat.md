# D2604: a command that got NOSCRIPT ran in the repeat of its batch

## How it showed

An outside test of the client packages saw `ONCE token EVALSHA` answered with NOSCRIPT, and then
overwrite a later write of its pipeline.

## The cause

That error spends no token, and a repeat skips only the leading commands that have replies.

## The fix

The batch keeps the error under a token of its own, as for
[a missing function](O2600-missing-function-spends-its-token.md).

## The test

`a_script_that_was_unknown_under_its_own_token_runs_only_in_a_new_batch`.

## The cost

That error takes a round trip more, and so does the repeat of a batch with such commands.
