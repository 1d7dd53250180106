# W1332: with ioredis, a repeat left a WATCH behind

## How it showed

An outside test of the clients found it. A block that had watched nothing answered null.

## The cause

A WATCH shared its batch with a long pop. Its EXEC went out, and the pop's repeat then ran the WATCH
again.

## The fix

A WATCH has a batch of its own, and any other command without keys holds later ones back until its
whole batch has ended.

## The test

`repeat_leaves_no_watch_behind` in `clients/tests/cases.py`.

## The cost

None.
