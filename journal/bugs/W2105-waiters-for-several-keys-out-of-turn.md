# W2105: waiters for several keys are served out of turn

## How it showed

Tests of the fix of [W2100](W2100-waiter-passes-over-an-earlier-key.md) found two cases, each with a
pipeline that pushed to `a` and to `b`. A near waiter for both took the job of an older, far waiter
for `a`. And a `DEL b` behind the pushes waited for 3 s, and then deleted a worker's job. By
reading, a trickle on one key could also starve another that a different node led.

## The cause

Offers were accepted in any order, and each try pops from the first key that has an element. A write
that was held back had only the tries of its own key run, and still counted the waiters that those
had served.

## The fix

A try runs after the older waiters for any of its keys have answered their offers. A held write has
all the shard's tries run, and a waiter that is served so no longer counts. Each wasted offer is
replaced by two.

This bug is still open for a push to the first key that the log has yet to show when the try runs,
and for a first key that is never empty. Taking from the second key then was W2100, and deferring
the try starved that key. Holding pushes back until the first key is empty would stall their
sessions for every other key. Deferring the try only for older waiters would keep the order, but leave
the second key's job lying until they had all been served. Those two have not been tried.

## The test

`a_near_waiter_for_two_keys_does_not_overtake_an_older_one`,
`waiters_for_two_keys_are_served_before_a_deletion` and
`offers_outrun_another_leader_that_serves_the_same_waiters`. `known-issues/slow/W2105-*` shows what
is open.

## The cost

A waiter that is offered another key than its first is served 25 ms after the offer at the earliest,
and a round trip later if an earlier key has another leader.

## Closed in 0.6.0

Waiters are now in their keys' headers, where a replay and a new leader find them. The test is
`a_waiter_for_two_keys_takes_nothing_that_is_due_to_an_older_one`, which fails on the old mechanism.
