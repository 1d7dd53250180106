# D1123: a repeat renewed its WATCH, but kept the old read

## How it showed

An outside test of the client packages killed a node under a pipeline of WATCH, LRANGE, MULTI, DEL
and EXEC. The repeat deleted an element that had been pushed after the read.

## The cause

The read's token gave it the first send's reply, while WATCH took a fresh mark at each send.

## The fix

A WATCH with commands behind it settles each mark under a token before those start. Taking every
repeated WATCH as lost would abort blocks in long pipelines that meet no fault.

## The test

`a_repeated_watch_covers_the_read_whose_first_reply_is_kept`.

## The cost

Commands that are pipelined behind a WATCH in one batch wait for two round trips.
