# W756: a script that is run by a steady time can be told too long a TTL (open)

## How it shows

A script across shards names a field of a large key after what `PTTL` has answered. While it is on its
way, another client gives the key 100 s. In the simulator the script was told up to 101.5 s. No key
ends early or late for it, and a script that gives the key the answer again keeps its deadline.

## The cause

Each try must need the same field, so since
[W607](W607-a-block-counts-times-to-live-from-two-instants.md) such a script counts from the time at
which it was sent. That was the whole delay, and since
[W750](W750-old-scripts-across-shards-mix-two-times.md) it is at most 2 s.

## What was tried

Counting from the leader's date is what W607 mended, since the script then never has its field. So
we built a steady time that is rounded up from the date. That passed the test below, but the answer
was then too short: in 35 of 40 calls, the next `PTTL` was up to 0.7 s longer. That needs no second
client, so we took it out again.
`a_time_to_live_does_not_rise_after_a_script_that_names_a_field_after_it` guards against it.

## What is left to try

A key could keep the time at which it was given its deadline, as a floor for the steady time. That
changes the stored form. Or each try could bring the date of the one before, with a hash of the
deadlines that it saw, and go by that date if they are the same. That changes the steps of every
transaction. Neither has been built.

## The test

`a_slow_script_that_names_a_field_after_a_time_to_live_is_told_no_more_than_was_set` in
`crates/sim/tests/expiry/tries.rs` is expected to fail.
