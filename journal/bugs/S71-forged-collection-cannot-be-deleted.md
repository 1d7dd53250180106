# S71: a forged set could never be deleted

## How it showed

The fuzz test released a key as a small set whose tree had a cycle. `SET` on that key then gave an
error for good, as would `DEL`, expiry and `FLUSHDB`.

## The cause

Deleting a small collection walks its tree, and a failed walk failed the request.

## The fix

The walk has a small meter of its own. If it fails, the cells are left to the sweep, as those of a
large collection are.

## The test

`no_forged_step_locks_a_key_for_good_or_spoils_a_backup`.

## The cost

None.
