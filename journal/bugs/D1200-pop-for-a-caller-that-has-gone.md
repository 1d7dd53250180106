# D1200: a pop ran for a caller that had hung up during its node's pause

## How it showed

An outside test of the server found it. When the node woke, its old BLMOVEs and pops under ONCE took
jobs that had been pushed 13 s after their callers had gone.

## The cause

A leader popped for any waiter whose node had answered a ping lately. A gateway learnt what a lost
leader had done by running the pop again, with a new deadline.

## The fix

The leader offers each element, and the gateway accepts only after it has asked the kernel whether
the socket is open. A gateway in doubt only reads the token.

A ping in place of the offer would have needed no new message. But a node that wakes answers pings
before its connections have seen their sockets, and the gateway would never know that its token is
unused. Until an upgrade is finalized, leaders still go by pings.

## The test

`a_paused_nodes_waiters_take_nothing_then_or_later`.

## The cost

A waiter gets its element one round trip to its leader later. A waiter under a token reads it every
5 s. A plain pop that times out no longer writes anything.
