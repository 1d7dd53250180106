# H3100: a node that started on a hung disk ignored SIGTERM

## How it showed

An outside test of overlapping faults restarted a node whose disk hung, and then told it to stop. In
two runs, the node ran on for two minutes, and exited only when its disk came back. No data was at
risk.

## The cause

The main thread opens the disk with blocking calls, and so cannot take the signal meanwhile. The
watch for a hung disk during a stop was set up by that thread too, and only after a complete start.

## The fix

The thread that waits for a second signal also ends the process if the node has not started within
8 s of the first. Such a node has nothing to hand off, and ending it is as safe as a crash.

## The test

`one_signal_ends_a_node_that_starts_on_a_hung_disk`.

## The cost

None. A slow start that is cut short in this way recovers its log again at the next start.
