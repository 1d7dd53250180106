# D341: an unsigned log file was reused, and a crash then condemned the disk

## How it showed

After H111's fix, one of 14,605 cases of `storage/tests/faults` found that a sound log had "lost some
of its records". Two more came in about 4,600 starts with the same settings. Both of those followed
a death at the fsync of the log's folder, one of them with no power cut. No release had this bug.

## The cause

It takes two crashes. The first leaves a new file with no header. raft-engine then writes the header
of its first format, in which batches are not signed with the file's number. It never reuses such a
file, but our own reuse did. A second crash, between the rename and the new header's fsync, left the
old batches under the newest name, and the start replayed them as the latest.

## The fix

A purged file becomes a spare only if its header says that it is signed. Any other is deleted.

## The test

`a_file_whose_batches_are_not_signed_is_never_reused`.

## The cost

One small read for each purged file, off the path of writes.

## The review

It suspected that a torn write in a reused file could pair a new footer with old entries. That was
true: see [D450](D450-a-torn-write-passed-old-entries-for-new.md).
