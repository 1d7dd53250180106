# H2102: Batches of KEYS fill nearly full disks

## How it showed

A second test of the fixes for full disks. With 31 MiB free on each disk, seven or eight batches of
`KEYS` and `DBSIZE` stalled all three nodes.

## The cause

Such a read stores its whole reply under a token if more of its batch follows, and that write did
not count as growth.

## The fix

The gateway claims the reply's room from [what can be spared](../full-disks.md). Without it, the
reply is treated like one that is too large to keep.

## The test

`a_full_shard_serves_moves_and_the_reads_under_tokens_that_fit`.

## The cost

The repeat of such a read gets an error, if its first reply was lost.
