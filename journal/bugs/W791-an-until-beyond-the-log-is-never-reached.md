# W791: an `UNTIL` from beyond the log's end got no `FEEDGAP`

## How it showed

A consumer had a good cursor, and an `UNTIL` from a history that was then rolled back. `FEED READ`
took it to the end of the log, and went on answering with that cursor and no changes. A loop that
reads until the two are equal went round until the log had grown that far. No change was skipped.

## The cause

[W680](W680-until-hides-a-rolled-back-cursor.md) compares the histories only once the cursor has
reached the index of `UNTIL`.

## The fix

A read that has no changes to give, and has not arrived, checks that `UNTIL` is within the logs, as
is done for a cursor that is ahead of the replicas.

## The test

`a_cursor_from_beyond_the_logs_end_is_refused` now also gives that cursor as `UNTIL`. Some 2,200
reads between good cursors got no `FEEDGAP`, while nodes were killed, paused or cut off, or had a
disk that hung.

## The cost

Such a read also happens when the nearest replica lags. It then costs a log entry in each shard that
has not arrived, and waits for its commit, or for 2 s if there is none.

## The review

Some 2,100 more reads between good cursors, under the same faults, got no `FEEDGAP`. A read-only
user who gave a forged `UNTIL` on 100 connections added 130 entries a second to a shard's log. With
`FEED NOW`, which shares the same 16 places on a node, that user could already add 105.
