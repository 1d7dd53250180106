# W3147: A package's blocking pop was out of line for a moment every 10 s

## How it showed

An outside test of the clients pushed jobs at that moment. Half went to a younger waiter, or were
deleted by a DEL behind the push.

## The cause

The pop gave up its places with its `still waiting`, and its repeat joined only after a first try, a
round trip later.

## The fix

The node leaves a stand-in in each line, which accepts no offer. It goes when the repeat has joined or
ended, or after a second.

## The test

`a_pop_keeps_its_place_in_line_until_its_repeat_comes`.

## The cost

If the repeat goes to another node or never comes, an element that is pushed just then waits for up to a
second. A repeat that takes longer than that can still be overtaken.

## What remains

A DEL or a trim that reaches the leader before the repeat's first try still wins, probably since that
try queues behind it. That moment is as long as the client takes to repeat. Joining with no first try
would close it, but a pop that was served just before its `still waiting` would then hear so up to 5 s
late. The test in `known-issues/slow/` is expected to fail.
