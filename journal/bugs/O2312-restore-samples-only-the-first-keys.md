# O2312: A restore's sample has only the shortest keys

## How it showed

A test of the fix for [H1850](H1850-restore-clears-and-is-then-refused.md) stored images under short
names, and compressible profiles under longer ones. The cluster's own backup was refused for want of
room, though 175 of the disk's 250 MiB were free. No release had this bug.

## The cause

The sample was the first MiB of some parts, and cells are sorted by the length of their tags.

## The fix

The sampled parts come from all places in their shards, and short runs are taken from the whole of
each.

## The test

`a_backup_is_not_judged_by_how_its_first_keys_compress`.

## The cost

None.
