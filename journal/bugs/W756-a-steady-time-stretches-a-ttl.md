# W756: a script that is run by a steady time can be told too long a TTL

## How it shows

A script across shards names a field of a large key after what `PTTL` has answered. While it is on
its way, another client gives the key 100 s. In the simulator the script was told up to 101.5 s. No
key ends early or late for it, and a script that gives the key the answer again keeps its deadline.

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

## The fix

A key's header keeps how long it had to live when it was given its deadline, whether by a span or by
a date. `RENAME` and `COPY` carry that along. When a script that runs by a steady time asks such a
key's `TTL`, the steady time moves on to that moment, which is the same in every try. If it has
asked `TIME` as well, it is run once more, so that the two answers add up to the deadline.

The number sits in a prefix that 0.1.0 skips, so the stored form is the same. It costs two to six
bytes on a key with a time to live, and five for a day. A key that 0.1.0 gave its deadline has no
such number, and needs none. The fault takes a deadline that is given after the script was sent, and
no node of 0.1.0 runs beside this release.

Taking the latest such moment of all the script's keys would have been simpler. But one key whose
life is extended all the time would then move the time in every try.

The new test found a second fault. A script that asked `TIME` and named a field after `PTTL` never
got through. To learn whether its needs move with the time, it was run again with a later `TIME`,
but `PTTL` still went by the date. That run now has a later date altogether.

## The test

`a_slow_script_that_names_a_field_after_a_time_to_live_is_told_no_more_than_was_set` and
`the_time_that_such_a_script_is_told_and_the_time_left_add_up_to_the_deadline` in
`crates/sim/tests/expiry/tries.rs`.
