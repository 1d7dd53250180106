# W3600: in a batch, EXEC overtook a write to its watched key

## How it showed

An outside test compared batches with Redis. After `WATCH {ana}gold`, a batch wrote that key and then
had a block on another tag. The block ran. Likewise a `WATCH` at the end of a batch began before the
write ahead of it, so that the next block was aborted for nothing. No fault was needed.

## The cause

A group that fails as a whole is sent again in parts, or by the batch's repeat, and so behind later
commands. Therefore everything on its tags waits for it. But `EXEC` counted only its commands' keys,
and a `WATCH` waited only if more commands followed it. For the same reason, a write to a watched key
could pass a block that was left to the repeat, and abort that.

## The fix

A block's watched keys count among its keys, in both directions, and every `WATCH` waits. Waiting ends
no round, so the groups and their tokens are as before, and as 0.4.0 forms them.

## The test

`a_block_does_not_overtake_a_write_to_its_watched_key`,
`a_last_watch_does_not_overtake_a_write_to_its_key` and
`a_write_to_a_watched_key_does_not_overtake_a_block_that_is_left_to_the_repeat`.

## The cost

In a batch, an `EXEC` or a last `WATCH` takes a round trip more if an unanswered command has the tag of
a watched key. So does a command on that tag behind the block.
