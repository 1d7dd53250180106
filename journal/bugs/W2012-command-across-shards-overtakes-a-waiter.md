# W2012: a command across shards or an expiry took an element from a waiter

## How it showed

The work on [W1224](W1224-trim-overtakes-waiters.md) left it open. A `DEL` of keys in several
shards, right behind the push, left five of five waiters with nil.

## The cause

The leader held back only commands of one shard until its waiters were served.

## The fix

A lock counts its key's waiters, and a decision that would overtake them gives way. Holding back the
locks would also have held up pushes and the waiters' own pops, since a lock does not know what its
request will do. A key that is past its time is kept for its waiters' pops.

A flush and a job keep the waiters' pops out once they have begun, so they wait before that.

## The test

`a_waiter_is_served_before_a_command_across_shards`, `a_waiter_is_served_before_its_element_expires`,
and the scenarios `waiter_is_served_before_*`.

## The cost

Such a command starts again until the waiters are served. That, and any command on the expired key,
takes up to 3 s if a waiter's node is silent.

A new pop across shards now joins the line, where it used to take an element that was on offer. With
90 workers in three regions that waited for three keys, the median time from push to worker rose from
0.4 s to 1 s, on a crowded machine.

With 60 workers on five keys, beside pushes and moves across shards, a quarter of the pops were
answered over 2 s after their timeouts, and one 7.7 s after. Before this and the other fixes of
turns, under 1% were, and twice as many jobs went through.
