# O231: a clean stop just after a start vouched for an old disk

## How it showed

In seed 5100832 of `--forgetful --harsh --restless`, a node started on an old disk, and stopped
cleanly 23 ms after it had begun to run. It left a note, so its next run counted as sure, and helped
to elect a leader that lacked committed entries. It came with the fix of
[O4](O4-restart-beside-a-lost-minority.md).

## The cause

A node leaves a note only if its host has reported no doubted replica. While the node waited for its
peers, the simulator's host reported the replicas that were open, which were none. The node then took
all for sure until the next report. The server reports a replica that is not open as doubted, so we
know of no way to bring this about there.

## The fix

A node believes such a report only once it runs, whichever host it has.

## The test

The scenario `node_that_has_just_begun_to_run_leaves_no_stop_note`, which loses a write without the
fix.

## The cost

None.
