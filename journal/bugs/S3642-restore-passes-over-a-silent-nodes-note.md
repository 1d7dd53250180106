# S3642: a restore passes over a silent node that has the only note of a revocation

**Who found it.** A test of the fix of [S3611](S3611-unreadable-note-of-revocations-is-ignored.md).

**How it shows.** Every machine was built anew, and one was given the old cluster's note. It was paused
between the cluster's creation and the load. The restore succeeded without a word, and a password that
had been revoked after the backup read the data.

**Cause.** `seeding::all_seeds` stops for a node that cannot read its note, but not for one that gives no
answer.

**Fix.** Before it deletes anything, the tool has the cluster try the change of users out, which asks every
node for its note. A silent node stops the restore unless `--without` names it. The real change asks again,
so a node that falls silent in between leaves the gates shut until the restore is run again. We did not carry
the first answers over, since that would hand the hashes to the tool for a window of milliseconds. A cluster
that has no password from a config waits for nobody, since no note can concern it.

**Test.** `a_restore_deletes_nothing_while_a_node_that_may_know_of_a_revocation_is_silent`.
