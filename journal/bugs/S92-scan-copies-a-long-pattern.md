# S92: SCAN copied a long pattern for each shard

## How it showed

In the review of S12, a read-only user sent `SCAN 0 MATCH` with a pattern of 4 MB on eight
connections. Nearly all writes of other clients got `TRYAGAIN`, and the node grew by 336 MB.

## The cause

The pattern was copied into a request for each of up to 64 shards, and only their leaders refused
it. Meanwhile it filled the gateway's room for each shard. The word after `TYPE` had no limit at
all.

## The fix

The gateway refuses a long pattern itself, with the same error. It cuts the name of a type to 32
bytes, which is longer than any true one.

## The test

`a_scan_is_not_copied_for_each_shard_with_words_that_are_too_long`.

## The cost

None.
