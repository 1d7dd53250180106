# D1308: a WATCH that was sent again did not cover an earlier read

## How it showed

An outside test of the clients found it. A pipeline had WATCH, a read and a block. Its connection
was lost, the key changed, and the repeat ran the block. Reading the packages found the same for a
block in a later call.

## The cause

The repeat watched the key anew, while the read kept its older reply.

## The fix

A WATCH ends its batch, so all that follows is repeated with LOSTWATCH. We first took a watch for
lost if its batch kept an older reply, but the node keeps such replies too.

## The test

`watch_that_is_sent_again_does_not_cover_an_earlier_read` in `clients/tests/cases.py`.

## The cost

Commands that are pipelined behind a WATCH wait one round trip for it.
