# S2700: an old disk made its machine forget a revocation

## How it showed

A test of the fixes to revoked passwords suspected it, and a test then showed it.

## The cause

The note beside the config was rewritten from whatever map the node had, and an old disk has an old
map.

## The fix

The note has the version of its map, and an older map does not replace it.

## The test

`an_old_disk_does_not_make_its_machine_forget_a_revocation`.

## The cost

None.
