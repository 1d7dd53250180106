# W3143: A read-only user's `ONCE token EXEC` left its block open

## How it showed

An outside test of the clients saw the next GET answered with QUEUED.

## The cause

ONCE was refused before EXEC was looked at, as in W2601.

## The fix

The refusal ends the block and its watches.

## The test

A reader's block in `crates/lab/tests/clients/security.rs`.

## The cost

None.
