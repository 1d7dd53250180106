# W574: `PTTL` counted from when it was sent, though keys expire by the leader's date

## How it showed

One block saw a key gone that, by another key's `PTTL`, had 44 ms left. A key that was set with `PX
1000` had a `PTTL` of 1,042.

## The cause

The time that is left was counted from the request's own time, which is earlier than the leader's
date by however long the request took to arrive.

## The fix

`TTL` and `PTTL` count from the leader's date, unless the same request gave the key its deadline.
Later times to live in that request count from the date too, so a script that copies one loses
nothing.

## The test

`the_time_that_a_key_has_left_counts_from_the_date_by_which_keys_expire`.

## The cost

A write, or a read that is logged behind one, completes by the ordered path if the date changed what
`TTL` or `PTTL` told it. That is nearly always so for `PTTL` on a key with a time to live.
