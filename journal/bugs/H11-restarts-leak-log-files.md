# H11: restarts leaked log files for ever

**How it showed.** After ten restarts, files from before the last one still lay in the log's folder,
beyond `log_mb`.

**Cause.** Files that wait to be reused keep their old names. If a later file was deleted,
raft-engine sees a gap at the next start, and forgets the files before it.

**Fix.** A start deletes those files, once it has found the log whole without them.

**Test.** `a_start_deletes_the_files_that_waited_to_be_reused_behind_a_gap`.

**Cost.** None.

**The review.** On a fast disk the test failed in most runs, since the log that it reopened was over
its bound, and a purge deleted other files. It now reopens the log with no purges.
