# D1206: a pop was answered with nil although it had taken an element

## How it showed

An outside test of the server found it. Its node had been paused or cut off for longer than a token
is kept.

## The cause

A token that had been dropped was taken for one that had never been used.

## The fix

That of [D1205](D1205-long-cut-loses-an-element.md). A token that may have gone never gives nil.

## The test

`a_paused_nodes_waiters_take_nothing_then_or_later`.

## The cost

None beyond that.
