# W3020: a block under ONCE in a new batch stayed cached for good

## How it showed

A random test of the fix for W2831 found it. In a batch's first send, `ONCE t EXEC` got an earlier
send's reply, and no invalidation followed.

## The cause

The cache tells an application's token by the role of the last verb. Inside a block, that stayed the
role of `MULTI`.

## The fix

A block under `ONCE` sets the role.

## The test

`a_block_under_once_in_a_new_batch_is_invalidated`.

## The cost

None beyond that of W2831.
