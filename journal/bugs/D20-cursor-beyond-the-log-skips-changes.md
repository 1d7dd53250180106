# D20: a cursor from beyond the log's end skipped changes

## How it showed

A cluster's disks all went back to an earlier copy. `onetrip feed` then exited 0, and printed none
of 20 new writes.

## The cause

A replica that had not reached the cursor was taken to lag.

## The fix

Such a replica now says so, and the others are asked. If none has reached the cursor, the leader
commits a fence, which is behind every entry that was ever committed. A cursor that is not before it
gets `FEEDGAP`. The tool also compares its cursor with its own `FEED NOW`.

A cursor is only an index, so one that the new log has overtaken in every shard before it is used
again is still not noticed.

## The test

`a_cursor_from_beyond_the_logs_end_is_refused`.

## The cost

A read whose cursor is ahead of the local replica, as it can be just after `FEED NOW`, takes one
more round trip to another region. Nodes' answers about the feed have a new form.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`known-issues/D20-cursor-that-a-rolled-back-log-has-overtaken.py` shows it, and is expected to fail.
