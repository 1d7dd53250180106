# S1214: a removed user got messages and jobs through a node whose disk hung

## How it showed

An outside stress test found it. The node could not save the new users, and its lines needed no
disk. A node that had been removed did the same.

## The cause

The lease was looked at only when a command began.

## The fix

Without the lease, messages are held, offers are declined, and invalidations name no keys. A shard's
reply waits for it for 2 s, and is then replaced by TRYAGAIN or UNKNOWN. Closing those connections
would have punished every short cut.

## The test

`a_node_whose_disk_hangs_gives_a_removed_user_no_message_and_no_element`.

## The cost

A write that completes while its node has no lease may get UNKNOWN.
