# W607: a block counted the times to live that it had set from two instants

## How it showed

With the first fix of [W574](W574-pttl-counts-from-the-time-of-sending.md), `SET a PX 30; PTTL old;
PTTL a` answered 0, and a renamed key lost the time that its block had taken to arrive. A script
that named a field of a large hash after a `PTTL` never got through. None of this was released.

## The cause

Asking about an old key moved the request's clock under the spans that it had already set. And the
date is another in each try.

## The fix

A request remembers from when each of its spans counted. One whose needs move with the date is run
by a steady time, as with `TIME`.

## The test

`the_time_that_a_key_has_left_counts_from_the_date_by_which_keys_expire` and
`a_script_that_names_a_field_after_a_time_to_live_ends`.

## The cost

None.

## The review

A script that asked the time unforeseen, and only in the run by a steady time, did not go back for
what the other shards had told. It now does
(`a_script_that_asks_the_time_only_when_it_is_run_by_a_steady_one_is_tried_again`).
