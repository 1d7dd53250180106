# S1510: a restore brought back a password that was revoked after the backup

## How it showed

A review of the documents found it, and an outside test showed it with an emptied node and its old
config.

## The cause

A new cluster takes its users from the configs, and knew only of the revocations in the backup.

## The fix

Each node notes beside its config which of the configs' passwords its cluster has revoked. A restore
asks every node, so one machine that is left is enough. If every machine is built anew from old
configs alone, nothing is left that knows. We weighed keeping the cluster closed until all passwords
are set anew, which would break every documented restore.

## The test

`a_restore_brings_back_no_password_that_was_revoked_after_the_backup`.

## The cost

One more small file beside the config.
