# O471: a node ran on another node's log, and was never repaired

## How it showed

A node kept its node file, and was given the `log` and `store` of a node that had written more. It
ran, held the other's replicas, and answered no request from then on. A node file from the node's
own earlier disk was accepted too, beside the present log.

## The cause

Only the node file says whose folder it is. Peers judge a log by its sequence number alone, under
the disk's id that the node file gives.

## The fix

Each replica's id has part of its disk's id. A node whose log holds a replica of another disk than
its node file's sets the folder aside.

## The test

`another_nodes_log_and_store_are_set_aside`.

## The cost

None.

## The review

Real nodes were killed some 450 times within a second of their start, also on empty folders and on
folders that were to be set aside, while proxies held back and repeated their heartbeats. In half of
the runs this program and that of 04b04c3 took turns on each folder. No sound folder was set aside,
by this rule or by those of O470 and O6.
