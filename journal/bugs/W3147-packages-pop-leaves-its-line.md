# W3147: A package's blocking pop was out of line for a moment every 10 s

## How it showed

An outside test of the clients pushed jobs at that moment. Half went to a younger waiter, or were
deleted by a DEL behind the push.

## The cause

The pop gave up its places with its `still waiting`, and its repeat joined only after a first try, a
round trip later.

## The fix that we undid

This bug is open. A stand-in held the pop's places for up to a second, until its repeat had joined.
That kept younger waiters back, but not a DEL. A test of that fix then found a worse answer. If the
repeat never came, or went to another node, the stand-in held up the whole key, and waiters timed
out with nil beside five elements.

## The test

`known-issues/slow/W3147-del-overtakes-a-slow-repeat.py`, which is expected to fail.

## Closed in 0.6.0

Waiters are now in their keys' headers, where a replay and a new leader find them. The test is
`a_batchs_pop_keeps_its_turn_between_its_sends`, which fails on the old mechanism.
