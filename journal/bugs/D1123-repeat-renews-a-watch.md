# D1123: a repeat renewed its WATCH, but kept the old read

## How it showed

An outside test of the client packages killed a node under a pipeline of WATCH, LRANGE, MULTI, DEL
and EXEC. The repeat deleted an element that had been pushed after the read.

## The cause

The read's token gave it the first send's reply, while WATCH took a fresh mark at each send.

## The fix

A WATCH with commands behind it settles each mark under a token before those start. Taking every
repeated WATCH as lost would abort blocks in long pipelines that meet no fault.

A run under faults then saw a block aborted by its own pipeline: the mark was settled while an
earlier write was left to the repeat. So such a WATCH now waits for the batch's earlier commands.

## The test

`a_repeated_watch_covers_the_read_whose_first_reply_is_kept` and
`a_watch_does_not_begin_ahead_of_a_write_that_is_left_to_the_repeat`.

## The cost

Commands that are pipelined behind a WATCH in one batch wait for two round trips.
