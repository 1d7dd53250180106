# D1205: an element was lost if its waiter's node was cut off for long

## How it showed

An outside test of the server found it. A job was pushed just after the cut. It reached nobody, and
the waiter went on waiting.

## The cause

The leader popped for a silent node, and only the token had the reply.

## The fix

Nothing is popped for a node that does not accept. See
[D1200](D1200-pop-for-a-caller-that-has-gone.md). If the cut begins after that, the leader's node
stores the reply as a receipt for 30 days, where the gateway finds it.

Giving every pop's token that life would have cost the disks a month of elements. If the leader's
node is lost in the same two seconds, there is no receipt, which was
[D2400](D2400-long-fault-outlasts-a-put-back.md).

## The test

`an_element_outlasts_a_long_cut_that_begins_as_it_is_taken`.

## The cost

One write for each reply whose node then falls silent.
