# O3145: An `FCALL` with too few keys, or a bad `#!lua` line, discarded its block

## How it showed

An outside test of the clients compared such blocks with Redis, which runs their other commands.

## The cause

The gateway raised those errors while it queued the commands.

## The fix

They are now that command's reply in EXEC. Until an upgrade is finalized they are not, since 0.4.0 would
tell the repeat of a block that has run that it was discarded.

## The test

`a_malformed_call_or_script_fails_by_itself_in_a_block`.

## The cost

None.
