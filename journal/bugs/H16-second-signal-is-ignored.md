# H16: a second signal did not end a node

## How it showed

A node whose disk hung, or whose last flush was slow, outlived any number of SIGTERMs.

## The cause

The thread that takes signals was the one that waited for the flush. It also opens the disk at the
start.

## The fix

A thread of its own counts the signals, and ends the process at the second.

## The test

`a_second_signal_ends_a_node_whose_disk_hangs`.

## The cost

One idle thread.
