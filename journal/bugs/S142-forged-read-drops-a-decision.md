# S142: a read-only user could keep a decision from being replayed

## How it showed

In the simulator, a reader gave the witnesses two reads under one id, as in
[S141](S141-forged-read-expires-a-kept-key.md). One named a locked key and a free one. Another client
had a lock step and then a decision on the free key, each with a quorum of witnesses. The new leader
dropped the decision.

## The cause

The read stalled on the locked key, and the lock step stalled behind it. Since the fix of
[S72](S72-recovery-waits-for-its-own-record.md) a decision does not stall, so it found a step that
it follows missing, and was taken for one that had not completed.

## The fix

A lock step does not stall either, for the same reason as a decision.

## The test

`a_read_with_two_bodies_does_not_keep_anothers_decision_from_being_replayed`.

## The cost

None.
