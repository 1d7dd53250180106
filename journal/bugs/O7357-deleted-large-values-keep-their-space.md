# O7357: deleting a third of a shard freed nothing if its values were large

**Who found it.** An outside test of storage.

**How it showed.** A node had 32 shards with 400 MB of values of 50 kB. A third of one shard was deleted, and the store was no smaller after minutes.

**Cause.** Blob files mix all shards, and were swept after deletions only once a twentieth of the whole store was garbage.

**Fix.** A sweep also begins once both the deleted bytes and the garbage are a twentieth of an average shard. It copies all of the node's
large values, so each such sweep is followed by a pause of nine times its length.

**Test.** `deletions_that_are_much_for_one_of_many_shards_begin_a_sweep`.

**Cost.** A node with large values and steady deletions may sweep for a tenth of its time. With hundreds of gigabytes of such values, one sweep
still takes far longer than minutes. Only blob files for each shard would end that, and RocksDB has none without a column family for each.
