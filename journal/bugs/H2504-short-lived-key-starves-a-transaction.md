# H2504: a key with a very short life starved commands across shards

## How it showed

A review of the fix for W1 knew of it. A key that was rewritten with a life of 40 ms made a command across
shards time out.

## The cause

The locked value always expired before the decision, which then gave way.

## The fix

A job that has given way eight times tries each of its shards as the deciding one, whose keys do not
travel. That does not help a command with such keys in two shards, or with a hot key in another.

## The test

`a_command_across_shards_gets_past_a_key_whose_life_is_shorter_than_a_commit`.

## The cost

Such a command still takes some seconds.

## What remains

We tried five loads on real processes, with 4 to 16 keys in eight shards and lives of 40 to 100 ms. In
each, all three scripts across those keys succeeded. None of the loads had a hot key with no time to live.
