# H3425: commands that were held back as a bulk load waited a second timeout

## How it showed

A test of the latest fix of [H2607](H2607-bulk-loads-are-refused.md) pipelined 2,600 GETs while a
majority's disks hung, and 552 were answered after 20 s. Of 8,000, each 2,048 took 10 s more.

## The cause

That fix holds a connection back from 2,048 commands in a shard, and a command is given up only a
timeout after it was taken in.

## The fix

A command is refused as it is taken in if three things hold. It has been at the node for a quarter of
the timeout, a command of its connection's pipeline has failed, and one has timed out in its shard
within the last quarter of the timeout. So commands for healthy shards still run. All 2,600 GETs were
then answered after 10 s.

We did not count a read's timeout from its arrival. That would refuse a slow pipeline of reads on a
healthy cluster, and the reads behind a blocking pop.

## The test

It is `reads_that_are_held_back_in_an_outage_do_not_each_wait_a_timeout_of_their_own`.

## The cost

If a fault ends just after such a timeout, held commands are refused that could have run.

## The second fix

With no fault, 40 connections of 200 slow scripts each still got their last replies after 12 to 17 s,
since the leader refused them only in their turn. They now wait for credit or [at the
door](../the-door.md), and are refused there in time. The same program got its last reply after 10.2 s.
The rule of the first fix is gone, since a shard that is down keeps nobody waiting at the door. The test is
`pipelines_of_slow_scripts_are_answered_by_their_deadline`.
