# D16: a restore after FLUSHDB brought flushed fields back

## How it showed

A hash with 1 field in the backup had 50,001 after `FLUSHDB` and a restore.

## The cause

Deleting a large key only moves its generation on, and leaves its fields to the sweep. The restore
wrote the old header, and so made those fields the key's again. `DEL` had the same effect.

## The fix

A shard counts as empty only once it has no flush under way, no garbage, and no key that a
transaction holds. The restore waits for that, and checks it again behind the shut gates.

## The test

`a_shard_is_not_empty_until_the_fields_of_a_deleted_hash_are_gone`.

## The cost

A restore into a cluster that has just been flushed waits for the sweep.
