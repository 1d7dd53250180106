# H2704: a node whose disk hung did not end at SIGTERM

## How it showed

The guide to maintenance admitted it.

## The cause

The node waited for its last writes without end.

## The fix

Once it has answered its clients, it exits when a write has hung for 20 s. That counts as a crash. A
fixed time for the whole stop would have cut short a large flush that is making progress.

## The test

`one_signal_ends_a_node_whose_disk_hangs_in_the_end`.

## The cost

None.
