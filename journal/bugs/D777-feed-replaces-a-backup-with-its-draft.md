# D777: the feed replaced a backup that had its draft's name

## How it showed

`onetrip backup --to F.partial --cursor F` made both files. `onetrip feed --cursor F` then exited 0,
and the backup was gone.

## The cause

The feed writes its cursor to `F.partial`, and renames that. The fix of
[D21](D21-cursor-overwrites-its-backup.md) covered only the backup's own writing of the cursor.

## The fix

The feed refuses to start if that file begins as a backup does. Any other file of that name was still
taken for a draft, until [D1406](D1406-feed-replaces-a-file-named-like-its-draft.md).

## The test

`a_backups_cursor_replaces_no_file`.

## The cost

None.
