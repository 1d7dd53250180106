# O1121: pipelined FCALLs and FUNCTION LOADs each waited by themselves

## How it showed

A recorded run saw four FCALLs at a cut-off node refused after 12, 22, 32 and 42 s. Another test saw
all writes behind six loads time out.

## The cause

Each fetch of the libraries had a fresh timeout, and each change held its connection up for 2 s.

## The fix

A fetch needs the node's lease, and after a failure it has only its command's own deadline. Only the
answer to a change waits, so loads in a row wait together.

## The test

`a_block_whose_script_cannot_be_looked_up_gets_no_final_error` and
`writes_behind_many_loads_keep_their_deadlines`.

## The cost

None.
