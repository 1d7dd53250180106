# H8: a script's keys could hold a shard's thread for over a second

## How it showed

One `EVAL_RO` with a thousand long keys compared tens of gigabytes. In a block, one key that was
given 250,000 times took 300 ms.

## The cause

Each key of a `redis.call` was searched for in `KEYS` from the start, at a charge that left out its
length. A block saved a copy of a key for each time that it was given.

## The fix

A script's keys are sorted once, without repeats, and then searched by halving. Both are charged.

## The test

`a_scripts_last_key_costs_no_more_to_find_than_its_first`, and
`a_key_that_a_blocks_script_is_given_many_times_is_saved_once`.

## The cost

Every script sorts its keys, and is charged eight steps for each beyond the eighth.
