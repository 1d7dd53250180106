# W2100: a waiter took from its second key while its first had an element

## How it showed

The fault check of `./test` found it, in a run on a crowded machine. A worker waited in `BLPOP a b`.
A push to `a` was acknowledged, and then one to `b`. The worker got the job from `b` while that in
`a` was still there. No release had this bug.

## The cause

Since the fix of [W1210](W1210-waiter-gets-wrongtype.md), a try looked only at the key that was
offered. The tries of two offers can run in either order.

## The fix

A try pops from the first of its keys that has an element, as in 0.4.0, and passes over keys of
another type. A leader also makes no second offer to a pop that has one open. Otherwise a trickle of
jobs on the first key kept the last few jobs of the second from idle workers.

We first had the try take nothing while an earlier key had elements. An outside test of that showed
that a trickle then starved the second key altogether, and that younger waiters got ahead.

## The test

These failed without the fix:

- `a_waiter_takes_from_no_key_while_an_earlier_one_has_an_element`
- `an_element_that_a_waiter_passes_over_goes_to_the_next_waiter`
- `a_trickle_on_the_first_key_of_idle_waiters_does_not_starve_their_second`

## The cost

A waiter can again take an element that is on offer to another, which is
[W2105](W2105-waiters-for-several-keys-out-of-turn.md).
