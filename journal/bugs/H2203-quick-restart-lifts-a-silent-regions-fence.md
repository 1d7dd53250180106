# H2203: a quick restart lifted the fence of a silent region

The seeded stories of stops and crashes found it. Two regions of five were fenced, and a third crashed
and was back within 100 ms. After one more crash, the shard waited for the silent region.

## The cause

A node that has just started has yet to miss anybody. The leader took that to mean that it reached
the silent voter, and began to lift the fence.

## The fix

The word of a node whose process has lately ended does not count for that.

## The test

`a_stop_that_leaves_a_majority_fences_a_silent_region`, with seed 1489.
