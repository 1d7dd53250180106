# W811: `onetrip feed --backup` could print one backup and go on from another

## How it showed

The tool was started while its node was paused, and an older backup was then renamed over its file.
It printed the older backup's keys, went on from the newer one's cursor, and ended without an error.
The write between the two backups was never printed.

## The cause

The tool reads the cursor, asks a node whether it can be used, and only then opens the file for its
keys. [D101](D101-restore-mixes-two-backups.md) compared the later readings with each other, but
neither with the first.

## The fix

Nothing is printed unless the file that was checked has that very cursor.

## The test

`a_backup_is_printed_only_with_its_own_cursor`.

## The cost

None.

## The review

It was reviewed by reading only, and nothing was found.
