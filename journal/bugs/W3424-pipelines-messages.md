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

## What 0.5.0 left, and how 0.6.0 closed it

The Rust client did not notice an `EVAL` that put the word `publish` together. It now takes every script
for one that publishes, and the test above builds the word.

A leading message answered 0 at the repeat if an earlier one of its batch had gone out, or if it had
become overdue behind other replies. We weighed four ways.

| Way | Verdict |
|---|---|
| Give leading messages a turn, as later ones have | Every lone `PUBLISH` would take a round trip between regions. |
| Have the node remember what it has refused | A node that is cut off or stopping refuses most, and the repeat then goes elsewhere. |
| Send leading messages outside `BATCH` | A later message could go out behind a refused one, and overtake its repeat. |
| Give them a batch of their own, which is never a repeat | Chosen. It works with nodes of 0.5.0 too. |

Each send has just the messages that all earlier sends had refused, and a node refuses those behind a
refused one. A message whose connection is lost is `UNKNOWN`. It used to answer 0, which was a wrong count
if it had gone out, and hid the loss if it had not. That is a change which programs must expect, so it is
among the upgrade's steps. The rest of the pipeline follows after one round trip to the node.

The tests are the cases of `clients/tests/cases.py` with `message` in their names. The case
`watch_ends_with_a_block_that_is_given_up_behind_a_refused_message` is replaced, since the block is now
in a batch of its own, and is no longer given up with the message.
