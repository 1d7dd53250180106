# H452: a failed fsync of the log's folder aborted the node

## How it showed

Two runs of [the fault test](T5-no-test-cut-the-power.md) with fresh seeds ended in a panic. A start
had begun a new log file, and the fsync that was made to fail was one of raft-engine's own.

## The cause

raft-engine syncs the folder after it has begun a file, without going through our code, and panics
if that fails. Its rewriting of copies panics at any call that fails. The node lost nothing and
condemned nothing, but it aborted with a backtrace instead of saying that its disk had failed.

## The fix

Those panics now count as failures of the disk, so the node exits and says why. The fault test does
as a node does, but only on a thread that it has made a call fail for. Any other panic still fails it.

## The test

`a_failed_fsync_of_the_logs_folder_is_a_failure_of_the_disk`.

## The cost

None.

## The review

A real node whose fsync of the folder was made to fail exited with its message, and lost nothing. The
fault test is as strict as before: it excuses only the panics at which a node exits, and the next start
must still find all that was confirmed.
