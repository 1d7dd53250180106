# W2830: a connection's own write was answered before a waiting invalidation

## How it showed

An outside test of the clients found it. With node-redis's cache and eight players on one
connection, 135 of 1,795 reads right after an awaited `SET` gave the old value. It needs no fault,
and 0.4.0 has it too.

## The cause

The late invalidation of the previous write ends the key's tracking, and then waits behind the
connection's replies. The next write found nothing tracked, and its reply went first. In a batch,
nothing at all came between a read and a write of one group.

## The fix

A write has all waiting invalidations sent before its reply. In a batch it drops the whole cache.

## The test

`an_invalidation_that_waits_comes_before_the_reply_to_an_own_write` and
`a_batchs_write_ends_what_its_own_group_has_read`.

## The cost

A cache is of little use on a connection that writes in batches. No package has one.
