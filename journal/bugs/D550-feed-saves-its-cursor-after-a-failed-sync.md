# D550: `onetrip feed` saved its cursor after its output's sync had failed

## How it showed

One `fdatasync` of the output file was made to fail. The program exited with 1, and the next run
skipped all 100 changes of that sync.

## The cause

On its way out the program synced once more, and saved the cursor if that worked. Linux reports a
lost write only once, so it did.

## The fix

Once a delivery has failed, all later ones fail.

## The test

`no_sync_vouches_for_a_file_after_one_has_failed`.

## The cost

None.
