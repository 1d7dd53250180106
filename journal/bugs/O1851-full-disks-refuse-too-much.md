# O1851: Nearly full disks refuse requests that fit

## How it showed

Tests of the fixes for full disks found `BLMOVE`, a one-byte `ONCE token GET` and batches of reads
refused. With 5 MiB free, a `DEL` got `UNKNOWN`. 0.4.0 served all of these.

## The cause

Gateways judged a token's reply by its verb, and the log's last stop was absolute. The account also
took a write buffer's filter, of up to 4 MiB, for data.

## The fix

The leader judges a reply by its size. Past its last stop, the log may take a small part of what is
left, and may always fill the blocks that its file has already. See [the design](../full-disks.md).

## The test

`a_full_shard_serves_moves_and_the_reads_under_tokens_that_fit`, and the leader's
`full_disks_refuse_only_a_new_token_with_a_large_reply_and_never_by_the_fast_path`. The two cluster
tests that had been given more room have their former sizes, 0 and 5 MiB. The first of them requires
a small `DEL` to be served with nothing free, and
`a_node_with_no_room_left_waits_for_some_though_its_shards_need_it` required it to wait. That one
now sends a `DEL` that cannot fit.

## The cost

A file system that copies on write may fail a write to blocks that a file has, once it is wholly
full. The node then exits, as in 0.4.0.
