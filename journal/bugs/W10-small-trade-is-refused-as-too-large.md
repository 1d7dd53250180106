# W10: a trade of eight items between small inventories was refused as over 4 MiB

## How it showed

A script checked eight fields, whose names it built, in a hash of 14 kB in another shard. It got the
error for too much data. So did a block that read 200 small fields of a hash of 6 MB.

## The cause

A field that did not travel reads as absent, so the script stopped at the first, and each of the
eight tries learned one name. The names were asked of every hash, so beyond 64 of them the whole
hash was asked for instead, whether or not it could fit.

## The fix

Missed names are now kept for each hash, up to 16,384 in all. Each try also gives those hashes four
times as much room to travel whole, from 64 KiB up to the limit. One that does not fit travels with
its names. If the hashes that do fit make the transaction too large together, it is tried again with
the names alone.

A script that stops at each missing field is still refused after eight of them if the hash is too
large to travel whole. `docs/redis-differences.md` says so.

## The test

`a_script_that_checks_fields_one_by_one_needs_few_attempts_across_shards`,
`of_a_hash_too_large_to_travel_only_the_fields_that_are_read_do`, and
`hashes_that_are_too_large_together_travel_with_only_the_fields_that_are_read`.

## The cost

Each lock and peek is three bytes longer, within wire version 11. A second try may carry up to 64
KiB where it carried one field, and later tries more.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`known-issues/W10-fields-one-by-one-of-a-huge-hash.py` shows it, and is expected to fail.
