# S72: a writer could keep a new leader from ever finishing its recovery

## How it showed

In 3 of 8,000 schedules with the forger's steps, a shard never logged its barrier.

## The cause

A replayed write met a lock and stalled. A decision of the attempt that held the lock stalled behind
it, and so did everything on that decision's record. But the lock resolver needs the record before
it can release the lock.

## The fix

A decision is replayed even behind a stalled write. An honest client's steps have a session of their
own, so the witnesses kept the two apart, and at most one of them had completed.

## The test

`a_decision_behind_a_write_that_meets_its_own_lock_does_not_hold_up_recovery`.

## The cost

None.

## The review

A decision that followed a stalled lock step was dropped
([S142](S142-forged-read-drops-a-decision.md)).
