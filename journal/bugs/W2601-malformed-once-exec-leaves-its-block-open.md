# W2601: `ONCE t PX 1.5 EXEC` left its block open

## How it showed

An outside test saw the next command answered with QUEUED.

## The cause

The error was raised before EXEC was looked at. `ONCE t EXEC now` had the same fault.

## The fix

Both end the block with EXECABORT, as a malformed EXEC does.

## The test

`a_malformed_exec_under_once_ends_its_block`.

## The cost

None.
