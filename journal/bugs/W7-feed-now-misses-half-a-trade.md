# W7: FEED NOW missed half of an acknowledged trade

## How it showed

While another client deleted many keys across shards, `FEED NOW` gave a cursor that had only one
half of a trade that had been acknowledged.

## The cause

It waited for the attempts that a scan of the ledger lists. That scan stops after 1 MiB, and an
attempt that was not listed was taken for finished. A flush looked for locks in the same way.

## The fix

`FEED NOW` has a read of its own, which goes through the whole ledger in pages. A flush reads on
until it finds a lock.

## The test

`a_lock_behind_a_long_ledger_is_found`.

## The cost

One more round trip for each 16 MiB of a shard's ledger.
