# H432: a transaction that gave way was tried again without a pause

## How it showed

In schedule 9044837 with `--forgetful --harsh --restless`, at de59a19, a decision across shards gave
way about 700 times a second for 8 s. Each attempt logged its locks, their values and their release.

## The cause

A locked key had passed its deadline by the deciding leader's date, but not by its own leader's
([W201](W201-pipelined-blocks-see-a-key-past-its-time.md)). The client starts again at once after
such an answer. That schedule's dates were seconds apart, but right ones may differ by up to a
second too. A lock that meets a waiting FLUSHDB, or a recovery, was retried in the same way.

## The fix

If a second or later attempt gives way within 20 ms, its jobs wait for the client's next tick. An
early decision still starts again at once, since it gives way at most 20 times.

## The test

`an_attempt_that_keeps_giving_way_starts_again_only_at_the_next_tick`.

## The cost

Such a transaction may finish up to a tick, 50 ms, later. No format changes.
