# W3424: A pipeline's messages were reordered or dropped

## How it showed

A test of the fixes of W3141 and W3142 found two cases. With the Rust client, in `SET`, `PUBLISH`,
`EVAL`, the script's message came first in 18 of 20 runs. With every package, at a cut-off node,
`PUBLISH`, `MULTI`, `INCR`, `EXEC` lost its message and answered 0.

## The cause

The Rust client held the `PUBLISH`, but not the calls behind it.

A package's repeat publishes a leading message only if all of the first send was refused. But the node
answered `OK` and `QUEUED` to the block, as it would have answered a `PING`.

## The fix

In the Rust client, a call that may publish waits for the message ahead of it, and later calls wait
until it has been sent. An `EVAL` that does not have the word `publish` is taken not to publish.

A node that refuses a batch's leading message refuses all of the batch. We did not let the message's own
reply decide in the packages, since the refused `EXEC` had ended its `WATCH`. A send that counted as the
first would then have run the block unguarded. The `WATCH` now stays, so the ioredis package hangs up
if it gives such a batch up, as the others do.

## The tests

`a_scripts_message_follows_an_earlier_one_of_its_pipeline`,
`all_of_a_batch_is_refused_with_the_message_that_begins_it` and
`watch_ends_with_a_block_that_is_given_up_behind_a_refused_message`.

A test of this fix found that a `WATCH` which was refused in that way left the next block unguarded. It
now counts as one that is left to the repeat, and the test is
`a_watch_that_is_refused_with_its_batchs_message_lets_no_block_run`.

## The cost

A Rust pipeline that alternates between messages and such scripts takes a round trip for each pair.

## What remains

The Rust client does not notice an `EVAL` that puts the word together, or reads it from a key.

A leading message still answers 0 at the repeat if an earlier one of its batch went out, if it became
overdue while it waited behind other replies, or if a node of 0.4.0 refused it ahead of a block. Any
message may be lost in a fault.

`known-issues/slow/W3424-leading-message-is-dropped.py` shows the first of these three cases.
