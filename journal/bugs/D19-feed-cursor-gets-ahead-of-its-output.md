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

A reader could still lose a batch's last line, which in a quiet feed is every line. So while the
program runs, the saved cursor now stays before a batch until the reader has taken a later one. At
the end of a run none follows, and the reader must stay for 250 ms after it has taken the last line.

## The test

`a_cursor_passes_no_change_that_a_dead_consumer_left_unused`,
`a_following_cursor_passes_a_change_only_once_the_consumer_has_come_back_for_more`,
`lines_are_not_delivered_to_a_reader_that_dies_before_the_last` and
`the_last_line_is_not_delivered_to_a_reader_that_dies_soon_after_taking_it`. The order of the syncs
was checked with strace, and has no test.

## The cost

Up to five more syncs a second, or a wait of a millisecond or more for each page. The program no
longer ends before its output has been read, and a run that printed to a pipe takes 250 ms longer.
A follower that is killed, or whose reader goes, repeats its last batch however old that is. If that
batch has left the retention meanwhile, it gets `FEEDGAP`.

## What is still open, and why no fix exists

Take two readers. Each reads all that there is, waits for the program to end, and only then uses the
lines, as Python's `subprocess.run` does. One succeeds, and the other dies before it has used them.
They make the same system calls until the program has ended, so it leaves the same cursor for both.
The next run must print nothing after the first, and everything after the second, and cannot tell
which it follows. The same holds for a reader with just the last line in hand. Only the consumer can
say that it is done, by keeping the cursor itself or by renaming a copy of it.

We weighed three ways to see more. A blank line after the last would show that the reader has come
back, but is no JSON. Closing the pipe and waiting for the reader's end does not tell success from
failure, and the reader may be our parent. The kernel shows whether a process is asleep in a read,
but only to its own user, and says nothing of one that polls. None helps a reader that queues.

The README's [known issues](../../README.md#known-issues) have the entry.
`known-issues/D19-reader-of-a-pipe-loses-its-last-line.py` shows it, and is expected to fail.
