# H681: a restart that met a move could wait for the operator

## How it showed

In each of two cases a shard served nothing until `onetrip trust-disks` was run. No write was lost.

1. A node stopped cleanly beside a lost minority, and a change of voters outlasted the 2.5 s for
   which the stop waited.
2. Most nodes restarted, and one had a copy of its folder from before a shard moved to it, which no
   peer recognised.

## The cause

In the first, a replica could resume by the note of its stop only with settled voters. In the
second, the node took a missing replica of its own disk to have retired, and stayed silent.

## The fix

[The fence](../fence.md) replaces the note, and works in a joint configuration too. The second case
is mended with [H875](H875-a-new-disk-is-taken-for-the-old-one.md).

A copy of the whole machine from before the move also has a note of members that lacks the replica.
It stays silent, as a machine that was built anew does, and for the same reason
([O280](O280-removed-node-answers-as-lost.md)). The old scenario restored the note too, so that very
story still waits.

## The test

The scenarios `clean_stop_in_a_long_change_of_voters_mends_itself` and
`copy_from_before_its_replica_answers_for_it`. Forgetful schedules used to skip the copies from
before a replica was created, and now put those folders back too.
