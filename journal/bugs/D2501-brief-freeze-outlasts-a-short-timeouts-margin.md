# D2501: with a short timeout, a brief freeze let an overdue write run

## How it showed

A reading of the deadlines suspected it. In the simulator, with a timeout of 1 s, the leader was frozen for
68 ms, and then ran an overdue save over a later one.

## The cause

Such a freeze cannot be noticed, and the margin for it was a fortieth of the timeout.

## The fix

The margin is an eighth, and still at most 250 ms. No timeout may be set below four round trips.

## The test

The scenario `brief_freeze_lets_no_write_outlast_a_short_timeout`.

## The cost

Below the default of 10 s, a write has up to a tenth less of its timeout to run in.
