# S3642: a restore passes over a silent node that has the only note of a revocation

This bug is open.

**Who found it.** A test of the fix of [S3611](S3611-unreadable-note-of-revocations-is-ignored.md).

**How it shows.** Every machine was built anew, and one was given the old cluster's note. It was paused
between the cluster's creation and the load. The restore succeeded without a word, and a password that
had been revoked after the backup read the data.

**Cause.** `seeding::all_seeds` stops for a node that cannot read its note, but not for one that gives no
answer.

**Why it is not fixed.** Waiting for every node would bar a restore beside a dead one, and with `--replace`
the old data is gone by then. The notes would have to be gathered before anything is deleted, with a way
for the operator to go on without a node. We did not build that.

**Test.** `known-issues/slow/S3642-restore-passes-over-a-silent-node.py`, which is expected to fail.
