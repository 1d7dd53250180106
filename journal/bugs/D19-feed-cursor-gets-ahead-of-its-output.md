# D19: the feed's cursor got ahead of its output

## How it showed

A consumer behind a pipe died without reading, and the next run skipped all 300 changes. Output to a
file was never synced, though the cursor was.

## The cause

A change counted as delivered once the kernel had taken it.

## The first fix, which guessed

0.1.0 synced a file before it saved the cursor. For a pipe it watched how much the reader had taken,
held each batch's last line back until the others had gone, and at the end of a run wanted the
reader to stay for 250 ms. That left open every reader that queues, and every one that dies later.

No better guess exists. Two readers may each read everything and wait for the program to end. One
then uses the lines and the other dies, and until then they have made the same system calls.

## The fix

The program no longer guesses, and all the watching of pipes is deleted.

- A cursor file moves behind a sync of a regular file, or behind the exit code 0 of `--exec`.
- With `--from`, nothing is saved. Each batch ends with a line that holds its cursor.
- `--cursor` with a pipe or a socket is refused before anything is printed. There are two
  exceptions, in which no saved cursor passes a change. A run that only takes its first cursor
  works. And `--backup` prints the backup's keys and then fails without saving, since scripts use
  that to look into a backup.

We weighed printing to the pipe and never moving the file. That loses nothing, but an unchanged
script would silently get every change again on each run, until its cursor left the retention. A
terminal still counts as delivered, since its reader is a person and the README's example prints to
one.

## The test

`a_cursor_passes_no_change_that_a_dead_consumer_left_unused` has a reader that takes every line and
fails a second later, which is the case that was open.
`a_following_cursor_passes_a_batch_only_once_its_command_has_succeeded` and
`a_file_gets_each_change_once_over_many_runs` cover the rest. The lab's own consumer reads a pipe
with `--from`, so the fault check covers that way.

## The cost

`onetrip feed --cursor FILE | program` fails, with a message that names the alternatives. `--exec`
starts up to five processes a second.
