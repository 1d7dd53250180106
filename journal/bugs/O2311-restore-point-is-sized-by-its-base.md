# O2311: A restore point is taken to be as large as its base

## How it showed

A test of the fix for [H1850](H1850-restore-clears-and-is-then-refused.md) deleted 120 MB while a
backup followed. The last point had one key, and was refused because it needed "about 377.76 MiB".
No release had this bug.

## The cause

The check for room added up the parts in the manifest, and left out the later changes.

## The fix

The first reading of a folder counts each part's cells as the point has them.

## The test

`a_restore_point_needs_no_room_for_what_was_deleted_before_it`.

## The cost

None.
