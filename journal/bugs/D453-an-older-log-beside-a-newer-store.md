# D453: an older log beside a newer store kept entries that were never committed

## How it showed

By reading, and then in a unit test. No node has been seen to meet it.

## The cause

A start checked only that the log was long enough to hold the entry that the store had reached. A log
can lose its latest writes unnoticed, if its last batch is damaged in a power cut, or if a copy of a
running node took `log/` before `store/`. If those writes had replaced a deposed leader's entries,
the old ones were back, and counted as committed because the store was past them. The replica could
then have given them to a follower or to the change feed.

## The fix

A start compares the term of that entry with the store's. If the terms agree, so do all the entries
before it. If they do not, the node sets its data aside.

## The test

`a_log_that_has_another_entry_than_the_store_has_applied_is_damaged`.

## The cost

A start reads one more entry for each replica.

## The review

Nodes were killed during and after 60 snapshots, with and without the feed's entries, and no disk was
set aside. But the store could get ahead of a sound log: see
[D620](D620-an-entry-that-came-back-was-stored-before-it-was-saved.md).
