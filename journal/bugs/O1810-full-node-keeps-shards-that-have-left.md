# O1810: A full node keeps the shards that have left

## How it showed

An outside test of operations, on small disks. Moving six of eight shards off a stalled node gave it
no room.

## The cause

A replica's cells are discarded once the log has saved its removal, and the log was held.

## The fix

A removal lifts the hold for all that is queued with it, as far as the disk has room.

## The test

`a_removal_gets_through_a_log_that_is_held`, in the tests of storage.

## The cost

None. A node at its last stop saves a removal only if the saves before it fit in half of its margin.
