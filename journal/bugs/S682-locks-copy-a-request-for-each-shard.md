# S682: locks copied a request's calls on sets for each shard

## How it showed

One `SINTER` of 2 MB, which named 10,000 keys 25 times each, took 364 MB and 3 s. On a crowded
machine, four connections of a read-only user that repeated it made other clients' writes wait for
over 10 s, and some ended in `UNKNOWN`.

## The cause

[S13](S13-read-is-copied-for-each-shard.md) sends a read that wants much to take locks, but each
shard's lock had a copy of all that is wanted too. That includes the calls on every set, with their
arguments. And an input of a union or its kin added two calls each time that it was named.

## The fix

A lock has only what is wanted of its own keys. An input adds its calls once in a request.

## The test

`locks_have_no_copies_of_the_calls_on_other_shards_sets` and
`locks_do_not_grow_with_the_repeats_of_a_set_in_unions`. Under the same flood, the slowest write of
another client now took 2 s, and the node peaked at 212 MB in place of 402.

## The cost

A block that changes a large set between two unions with it may need one more try. No format
changes.

## The review

Some 27,000 steps of random commands, and 400 scripts of dependent calls on large boards, had the
same results as in Redis.
