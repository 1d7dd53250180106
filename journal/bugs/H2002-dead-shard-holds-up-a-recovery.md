# H2002: a shard without a majority holds up another's recovery (partly open)

## How it showed

An outside test of the known limits changed a healthy shard's leader while the deciding shard of one
of its locks was down. A `GET` of an expired key that no trade had touched then timed out.

## The cause

A replay that meets a lock waits for the release, and the barrier waits with it. Usually the write had
only been waiting for that lock, but nothing in the log said so.

## The fix

The leader lists the keys of a lock in the log once two of the lock resolver's scans have found it.
Writes on listed keys take the ordered path, so a new leader can drop their records. It needs a
finalized upgrade.

## The test

The scenarios `dead_deciding_shard_holds_up_no_recovery` and
`write_after_a_lasting_lock_is_not_fast`, which catches the break `FastBehindLastingLock`.

## The cost

A key that was locked for half a second has no fast path for about as long after its release.

## What is still open

A lock that is under a second old when the leader dies is not listed yet. A write may have completed
beneath it or after a lost release, and only the deciding shard knows which value that write found.
The scenario `young_lock_of_a_dead_shard_holds_up_a_recovery` ends in that wait.

The barrier could pass such writes if they were kept in the replicated state. We read what that takes,
and did not build it: expiry, the dropping of tokens, sessions' watermarks, flushes, backups and stale
reads all take the barrier to mean that every complete write has run, and each would need an exception.

Keeping writes off the fast path until a release is committed would end it. We [built and measured
that](../writes-behind-locks.md). With 5% trades it raises plain writes' p99 from 1 to 49 ms over the
floor, to shorten a wait that needs another shard to have lost its majority.
