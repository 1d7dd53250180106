# H13: verify never finished a large shard

## How it showed

With shards that took over 8 s to hash, `onetrip verify` exited 2. The guide plans shards of 6 GB.

## The cause

After 8 s without a hash it asked again under a new id, ignored the hashes of the old one, and
queued the new work behind them.

## The fix

Nodes now say whether they are getting on with the hashes of an id. While any is, the tool neither
asks again nor gives up.

## The test

`verify_waits_for_a_shard_that_is_slow_to_hash`.

## The cost

One more poll of the nodes a second.
