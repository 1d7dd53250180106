# W8531: waiters beyond a line's first 256 were overtaken

## How it showed

An outside test of limits had 600 workers wait for 600 jobs. Later pops with short timeouts took
about ten of them, and LPOPs took twenty as the leader died.

## The cause

A full line dropped its youngest waiter, and only the leader's memory counted those. A pop's last
try never asked that count, and a new leader began with none.

## The fix

No try drops a waiter. The usher [folds](../folded-waiters.md) the youngest into an overflow, which is in
the line.

## The test

`folded_waiters_are_owed_their_elements`, and the simulator's `--pops`, whose lines now list one or
two waiters in two schedules of three. It notices the break `FoldedAreOwedNothing`.

## The cost

A crowded key takes up to twenty more writes a second, and a folded waiter one more try.
