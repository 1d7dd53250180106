# W1900: FLUSHDB kept half of a write across shards

## How it showed

It was a caveat of 0.4.0, and an outside test reproduced it. Forty connections sent MSETs of two
fresh keys beside a FLUSHDB, and some acknowledged ones kept one key for good. A reader could also
see one shard flushed and another not, and after UNKNOWN any of the shards might have been flushed.

## The cause

The gateway had each shard flush by itself, as soon as that shard had no locks.

## The fix

Under version 0.5 the flush is an ordinary transaction on a hidden key of each shard, whose lock
stands for the whole shard. The release flushes. The decision's deadline, the lock resolvers and a
restore's settling are those of any transaction. [The journal of
FLUSHDB](../flushdb.md#all-shards-at-once) has the rules, and what was tried.

## The test

`flushes_leave_no_half_of_a_trade` runs the case on real processes, and
`a_restore_finishes_a_flush_only_if_it_was_decided` covers backups. `--flushes-of-all` has the
simulator flush among trades and faults, and five scenarios tell the rules.

## The cost

Every command on a user's key waits while its shard is locked, which is two or three round trips
between the gateway and the leaders, and about 3 s if that gateway dies. Among 400 simulated trades
a second in five regions, a flush takes 1.0 to 1.3 s where it took 0.8 to 1.1 s. If a node that
leads shards crashes just then, it takes 5 to 7 s where it took 3 to 4.2 s, since lock resolvers
abort its first attempt.

## Closed in 0.6.0

What remained needed a node of 0.4.0, or a cluster that still had its version. Neither can run beside
0.6.0, so the entry and its program are gone.
