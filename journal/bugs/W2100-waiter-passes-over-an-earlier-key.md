# W2100: a waiter took from its second key while its first had an element

## How it showed

The fault check of `./test` found it, in a run on a crowded machine. A worker waited in `BLPOP a b`.
A push to `a` was acknowledged, and then one to `b`. The worker got the job from `b` while that in
`a` was still there. No release had this bug.

## The cause

Since the fix of [W1210](W1210-waiter-gets-wrongtype.md), a try looked only at the key that was
offered. The tries of two offers can run in either order.

## The fix

Such a try takes nothing if an earlier key of its pop has elements. The waiter keeps its place, and
the offered key is not taken for empty. Letting the try pop from the earlier key would have got it
ahead of that key's older waiters.

## The test

`a_waiter_takes_from_no_key_while_an_earlier_one_has_an_element` and
`an_element_that_a_waiter_passes_over_goes_to_the_next_waiter` both failed without the fix.

## The cost

If two of a waiter's keys are filled at about the same time, the later key's element can need a
second offer. After a block that fills both, the waiter gets the element of the key that it named
first, as in 0.4.0. Redis gives it that of the key that was filled first.
