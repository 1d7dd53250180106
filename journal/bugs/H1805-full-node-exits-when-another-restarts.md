# H1805: A full node exits when another region restarts

## How it showed

An outside test of operations, on small disks. A node that was stalled for want of room exited once
a node of another region was killed.

## The cause

The hold on its log was its only protection, and was lifted when its shards needed it. It then took
in all that it had missed.

## The fix

The log claims the room for each batch from its own disk, and waits if there is none, whoever needs
the node.

## The test

`a_node_with_no_room_left_waits_for_some_though_its_shards_need_it`, which fails on 0.4.0.

## The cost

One `fstatvfs` for each batch, which was not measured. If a majority reaches this last stop, reads
and deletions wait for the operator.
