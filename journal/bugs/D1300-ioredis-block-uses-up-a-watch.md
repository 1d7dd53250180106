# D1300: with ioredis, a later block used up an earlier one's WATCH

## How it showed

An outside test of the clients found it. A block under WATCH ran although its key had changed.

## The cause

The block waited behind a read of its tag. A later block on another tag went first, and its EXEC
ended the watch.

## The fix

`Lanes.take` stops at the first unit that must wait, so all are first sent in the order of their
calls.

## The test

`later_block_does_not_use_up_a_watch` in `clients/tests/cases.py`.

## The cost

A command may wait one more round trip behind one that waits for a busy tag. While a shard is down,
that wait lasts until the repeats for that shard end.
