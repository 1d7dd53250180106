# O1811: Status says whole beside a nearly full disk

## How it showed

An outside test of operations, on small disks. `status --wait` succeeded, and stopping another
region then stopped all writes.

## The cause

A nearly full voter counted towards `whole`, but not towards the majority that writes need.

## The fix

A shard with such a voter is not whole, in the status and in `onetrip_shard_whole`. It is
restartable only if more than a majority runs and has room.

## The test

`no_node_may_be_stopped_beside_a_nearly_full_disk`, which fails on 0.4.0.

## The cost

A script that waits for `status --wait` stops until the disk has room.
