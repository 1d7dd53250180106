# W1106: the repeat of a block under ONCE got EXECABORT, though it had run

## How it showed

An outside test of the server repeated a block at a cut-off node, which could not fetch its script.
It also repeated 100 FCALLs after their library had grown.

## The cause

Any error while queueing doomed the block, also one that the first send had not met.

## The fix

After a passing failure, EXEC answers TRYAGAIN. Scripts and libraries are put in only at EXEC, and
if they make the block too large, the token decides the answer.

## The test

`a_block_whose_script_cannot_be_looked_up_gets_no_final_error` and
`a_call_gets_its_first_reply_whatever_becomes_of_its_library`.

## The cost

None.
