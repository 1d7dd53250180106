# W2406: the late trims of a long pipeline dropped jobs that workers were waiting for

## How it showed

An outside test of the core found it. With 300 pairs of RPUSH and LTRIM, only 170 of 300 idle
workers got a job. So did a function of a large library.

## The cause

A write's 3 s counted from when it was first parked, also behind other writes. Long scripts were
never held.

## The fix

A session's writes get their time anew whenever one of them has seen its waiters served. Long
scripts are held too. A write whose deadline is near still goes ahead.

## The test

The scenario `waiter_is_served_late_in_a_pipeline`, and
`a_waiter_is_served_before_the_command_behind_the_push`.

## The cost

Such a pipeline holds up its node's other writes to that shard for longer. A long script that is
held runs again at each tick, within the share of long requests.
