# D19: the feed's cursor got ahead of its output

## How it showed

A consumer behind a pipe died without reading, and the next run skipped all 300 changes. Output to a
file was never synced, though the cursor was.

## The cause

A change counted as delivered once the kernel had taken it.

## The fix

Before the cursor is saved, a file is synced, and a pipe or socket must be empty with its reader
still there. A batch's last line is written only once the others have been taken, so that a reader
with a buffer has dealt with them by the time that it takes that one.

A pipe carries no acknowledgement, so the line on which a reader dies can still be lost, and so can
lines that it has passed on. A file, or `FEED READ`, has no such gap.

## The test

`a_cursor_passes_no_change_that_a_dead_consumer_left_unused` and
`lines_are_not_delivered_to_a_reader_that_dies_before_the_last`. The order of the syncs was checked
with strace, and has no test.

## The cost

Up to five more syncs a second, or a wait of a millisecond or more for each page. The program no
longer ends before its output has been read.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`known-issues/D19-reader-of-a-pipe-loses-its-last-line.py` shows it, and is expected to fail.
