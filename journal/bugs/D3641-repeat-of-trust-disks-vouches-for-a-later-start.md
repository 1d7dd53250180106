# D3641: the tool's repeat of `trust-disks` vouches for a later start

**Who found it.** A test of the fix of [S3610](S3610-tools-repeat-undoes-a-later-change.md).

**How it showed.** Only one node ran, and the operator's word was true. That node died with the request.
Within the tool's 8 s of patience, a second node started on a snapshot, and a third that was behind
started too. The tool repeated the request at the second, and a key that had been confirmed as 2 read 1.

**Cause.** A node compares its peers' starts with the time at which the request reached it, and the tool
sent the request anew to each address.

**Fix.** The tool sends it once. If that fails, it asks the operator to look again and rerun it. A start
in the moments while the tool chooses a node still counts as seen.

**Test.** `the_word_on_disks_is_not_repeated`.

**Cost.** After a lost connection, the operator must run the command again.
