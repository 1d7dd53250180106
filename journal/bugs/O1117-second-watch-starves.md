# O1117: a far client never got its turn at a key of a second WATCH

## How it showed

An outside test of the server ran `WATCH own` and `WATCH bank` in four loops.

## The cause

A claim had only the first eight keys of the first WATCH, and later WATCHes waited for nobody.

## The fix

A claim has up to 1,024 keys of the attempt that failed, and every WATCH waits for older claims on
any of its keys.

## The test

`a_far_loop_gets_its_turn_at_a_late_key_of_its_second_watch`.

## The cost

None.
