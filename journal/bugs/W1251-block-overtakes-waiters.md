# W1251: a capped list dropped awaited jobs if it was trimmed in a block

## How it showed

A test of the fix of [W1224](W1224-trim-overtakes-waiters.md) found it. With each RPUSH and its LTRIM
in one block, five of twenty idle workers got a job.

## The cause

The leader parked only writes that made the key shorter.

## The fix

It also parks one that changes elements and keeps the length, or that deletes any element's cell.

## The test

`a_waiter_is_served_before_a_block_that_replaces_its_element`.

## The cost

LSET and a change of a score wait for the waiters too, as they do in Redis.
