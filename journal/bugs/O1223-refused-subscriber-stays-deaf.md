# O1223: subscribers that reconnected during a cut stayed deaf

## How it showed

An outside test of the packages found it. They heard nothing long after the node had recovered.

## The cause

A node with no lease refused SUBSCRIBE and kept the connection. Libraries subscribe again only on a
new one.

## The fix

It closes the connection after that refusal.

## The test

`a_node_that_refuses_a_subscription_hangs_up`.

## The cost

None.
