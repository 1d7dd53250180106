# W680: `UNTIL` hid that a cursor was from a rolled-back log

## How it showed

After a node's disk had gone back to an earlier copy, `FEED READ cursor UNTIL now` answered with the
same cursor and no changes, where `FEEDGAP` is promised. A consumer that reads until the two are
equal, as the Python example does, would go round for ever. `onetrip feed` has a check of its own.

## The cause

The checks of [D20](D20-cursor-beyond-the-log-skips-changes.md) are made as a shard is read.
One in which the cursor's index was not before that of `UNTIL` was not read. Nor was the history
of `UNTIL` itself ever looked at.

## The fix

A shard is left out only if the two places are the same. A cursor that seems to be past the end is
confirmed by a replica, and stays where it is. One that reaches the end's index with another history
gets `FEEDGAP`.

## The test

`a_cursor_from_beyond_the_logs_end_is_refused` and
`a_cursor_that_a_rolled_back_log_has_overtaken_is_refused` now also read with `UNTIL`.

## The cost

A read whose cursor is past its `UNTIL` now needs a replica of each such shard.

## The review

Some 7,000 reads between good cursors, in either order, got no `FEEDGAP` while nodes were killed or
paused, or had a disk that hung.

A second review read between cursors from before, within and after a history that was rolled back,
on one node and on three. It found [W791](W791-an-until-beyond-the-log-is-never-reached.md).
