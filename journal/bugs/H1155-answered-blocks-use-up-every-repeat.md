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

## What remains

Until an upgrade is finalized, a repeat aborts each watched block that its first send did not reach,
since that send may have met 0.4.0, which keeps no marks. The first send could settle that it keeps
them, as it does for messages.
