# D17: a backup that passed its check could not be restored

## How it showed

The backup had caught a trade on a hash of 250 MB. Its restore broke off after two minutes.

## The cause

The cells of keys that were locked are settled in memory, and were then sent in one wave. Its 125
requests crowded each other out of one shard until all gave up.

## The fix

Those cells go in waves of 16 MiB like the rest. The wave's size is now checked after each cell, and
not after each record of the file.

## The test

`the_cells_of_a_large_locked_key_are_restored_in_bounded_waves`.

## The cost

None.
