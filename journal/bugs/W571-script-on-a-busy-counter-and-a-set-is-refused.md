# W571: a script that named a member after a busy counter was refused as over 4 MiB

## How it showed

Six clients ran `INCR` on one counter and added its value to a set in another shard. Of 138 calls,
16 got the final error for too much data.

## The cause

Each try was overtaken on the counter, and so lacked another member. A set had eight tries.

## The fix

That of [W570](W570-trade-between-sets-is-refused-as-too-large.md). A set or a hash that is too
large to travel would then be overtaken until the request timed out. So after five tries the request
is decided in the shard of the key that has lacked the most, and it is the counter that is locked
and travels.

## The test

`a_script_that_names_a_member_after_a_busy_counter_gets_through`, and in the simulator `a_script_that_names_a_member_of_a_large_set_after_a_busy_counter_does_not_time_out`.

## The cost

The busy key is then locked for a round trip or two.
