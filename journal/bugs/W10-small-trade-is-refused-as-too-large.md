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

That still refused a script that checked nine fields of a hash too large to travel. So a try that
learns a new name no longer counts against the eight. One name a try would run out of time after a
few dozen, so the deciding shard also runs the script once more, as if each missing field held the
value of the last one found, and throws the outcome away. The names that this run asks for travel
next time: 32 at first, then three times as many as have travelled, up to 2,048. They are dropped
if they make the transaction too large.

A hostile script is bounded by `request_timeout_ms`, by 1,000 tries and by the 16,384 names. After
eight tries no hash is read any more in the hope that it fits. Fields that each name the next one
still take a try each, since nobody can foresee them.

## The test

`a_script_that_checks_fields_one_by_one_needs_few_attempts_across_shards`,
`of_a_hash_too_large_to_travel_only_the_fields_that_are_read_do`, and
`hashes_that_are_too_large_together_travel_with_only_the_fields_that_are_read`. For the larger
hashes, `a_script_checks_many_fields_one_by_one_of_hashes_too_large_to_travel` and the three tests
after it.

## The cost

Each lock and peek is three bytes longer, within wire version 11. A second try may carry up to 64
KiB where it carried one field, and later tries more. A script that lacks a field after it has
found one runs twice in that try.

## The review

A chain of fields never ended in the run that is thrown away, since the made-up link named itself.
So each try of a harmless script took all the steps that a long script may have, and held its
thread meanwhile. That run now gets three repeats for each name that it may make up.
`foreseeing_a_chain_of_fields_does_not_make_a_brief_script_long` fails without this.
