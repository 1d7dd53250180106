# W122: the Rust client reported a restore's refusal as final

## How it showed

By reading, in the review of [W11](W11-client-mistakes-two-errors.md). During a restore, a command
on one shard ended with `Error::Failed`, which says that it ran, and which callers do not retry. A
command across shards rightly ended with `Error::TryAgain`.

## The cause

A shut gate's refusal is a reply, and the client passed it on like any other.

## The fix

An `Answer` turns that reply into `Error::TryAgain`.

## The test

`a_command_that_a_restore_turns_away_may_be_tried_again`.

## The cost

None.
