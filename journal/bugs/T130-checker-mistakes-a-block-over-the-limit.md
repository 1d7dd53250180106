# T130: the outside checker takes the refusal of a large block for a wrong answer

## How it showed

With seed 48210, [the checker](../promise-checks.md) reported P2, P6 and P10 as broken, because a
block of two `MSET`s got `EXECABORT`.

## The cause

The block had four values of 1 MiB, and with its keys was over the documented limit of 4 MiB. Sent
by hand, its second `MSET` gets the error that names the limit, `EXEC` gets `EXECABORT`, as in Redis
after any error in queueing, and nothing changes. With values that are 100 bytes shorter it
succeeds. Commit b542b10 answers the same.

The checker allows for errors that name a limit, but reads only a block's last reply. It stops at a
group's first unexplained answer, so the later requests on those three keys were not judged.

## The fix

The server needs none. The proposed correction of the checker accepts `EXECABORT` only if an earlier
reply in the block named a limit and the block's arguments do come to more than 4 MiB. The block
must still have changed nothing. Nobody else has reviewed it yet, and the checker is unchanged.

## The test

Under a load that often draws such blocks, the checker raised three false alarms, and a corrected
copy none in four runs. That copy still notices all the doctored histories of its self-test.

## The cost

None.
