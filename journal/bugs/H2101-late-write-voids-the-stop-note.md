# H2101: a late write to the log voided the note of a clean stop

## How it showed

Repeating the tests found it. Two regions of three were stopped cleanly, and one was started again.
It then waited for the other. No release had this bug.

## The cause

The note names the log's last batch. But the log still took writes until the process ended, such as
the date of the last commit and the feed's retention. In all 20 failures that we traced, the log
was one batch ahead of the note.

## The fix

The node ends its log before it writes the note, and the log then refuses every change.

## The test

`a_majority_that_was_stopped_together_serves_as_soon_as_one_of_it_is_back` failed in 24 of 700 runs
without the fix, with 60 at a time. `a_log_that_has_ended_opens_at_the_lsn_that_it_gave` covers the
log's part.

## The cost

None, since ending the log takes the place of a sync.
