# W1126: EXEC ran unguarded after a WATCH that was too large

## How it showed

An outside test of the core sent a WATCH of over 4 MiB.

## The cause

The parser and the check of rights refuse a command before the code that notes a failed WATCH.

## The fix

The parser says when a request that it has skipped was a WATCH, and both refusals now fail the next
EXEC. A WATCH with no keys has nothing to guard, and stays as in Redis.

## The test

`no_block_runs_after_a_watch_that_was_refused`.

## The cost

None.
