# W1109: a pipeline's messages went out before the writes ahead of them

## How it showed

An outside test of the client packages sent 300 pairs of RPUSH and PUBLISH. After 10 s the writes
were left to the repeat, and all the messages went out at once.

## The cause

A batch's first send published whatever had failed, since a repeat never did.

## The fix

Behind another command, a message waits for the earlier replies, and is then published by the send
that wins its turn. Messages in a row share one turn.

## The test

`a_message_behind_a_failed_write_is_left_to_the_repeat`.

## The cost

One more round trip for such messages, until [H1152](H1152-messages-hold-up-a-batch.md).
Before the upgrade is finalized, a repeat publishes only if
the first send is known to have taken turns, so a message behind a failed first write is then lost.
