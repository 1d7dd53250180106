# H1155: a batch of many watched blocks never ended

## How it showed

An outside test of the fixes to repeats sent 28 watched blocks in one batch, with a timeout of 3 s.
No repeat got beyond the 13th. Release 0.4.0 answered those, but never ended a batch of 60.

## The cause

An answered EXEC waited for its WATCH's marks, so each repeat spent its timeout on the same blocks.

## The fix

An answered EXEC is skipped at once.

## The test

`answered_blocks_do_not_use_up_their_repeats_deadline`.

## The cost

None.

## Before an upgrade is finalized

A repeat used to abort each watched block that its first send had not reached, since that send may
have met 0.4.0, which keeps no marks. It now takes a *late* mark, and asks the token of each command
behind the WATCH before it sends that. The block is aborted only if one has an earlier send's reply.
A note by the first send would not do, since a send in between may have met 0.4.0. The test is
`before_the_finalizing_a_repeat_loses_only_a_watch_whose_read_has_run`.
