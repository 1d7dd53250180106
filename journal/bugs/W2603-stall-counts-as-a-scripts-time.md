# W2603: a stall of the machine counted as a script's processor time

## How it showed

The fault check still excused that limit for a script of under a millisecond.

## The cause

A guest's processor time can run on while its host does other work.

## The fix

If the whole limit has passed between two checks, the run is thrown away and tried again, as in
[W1108](W1108-paused-script-fails-for-good.md). The fault check has no excuse left.

## The test

`a_run_is_not_blamed_for_a_stall_that_counts_as_processor_time`.

## The cost

On a machine so slow that one command of a script takes 50 ms, that script is tried until its
deadline.
