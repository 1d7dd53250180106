# S1005: a node that had slept served a removed user, and reads that were too old

## How it showed

An outside test suspended a node, and removed a user or wrote a key meanwhile. The node then gave
that user data, and answered `READONLY 2000` with data that was 10 s old.

## The cause

The lease on the list of users, the copy of the functions and the age of a checkpoint all went by
`Instant`.

## The fix

They go by `Uptime`. After a freeze, that catches up with the first message from a peer. The reads
that a frozen node answers by itself before then are [a known
issue](../frozen-machines.md#what-cannot-be-closed).

A read that was under way when the node learnt of a sleep gets `TRYAGAIN`.

## The test

`a_suspended_node_counts_its_sleep_against_the_age_of_a_stale_read`.

## The cost

None.
