# O1222: a restarted node never learnt very many subscriptions

## How it showed

An outside stress test found it. With 400,000 channels on one node, no message of the restarted node
arrived.

## The cause

All interests were put on a new line at once, which closed it at 64 MiB, for ever.

## The fix

They are sent as the line has room.

## The test

`a_restarted_node_learns_more_subscriptions_than_a_line_holds`.

## The cost

A new line learns about 10 MB of names a second.
