# H451: a log file that was cut short while the node ran aborted it

## How it showed

A review damaged the files of a running leader whose follower was behind. If a log file was cut short
or deleted, the leader aborted with "range end index out of range". It set its data aside only once
somebody had started it again. No wrong entry was sent.

## The cause

raft-engine does not expect a short read of a batch that it has once seen.

## The fix

Once recovery has ended, a short read is damage, so the node sets its data aside and catches up.

## The test

`a_log_file_that_is_cut_short_while_the_disk_is_open_is_called_damaged`.

## The cost

None.
