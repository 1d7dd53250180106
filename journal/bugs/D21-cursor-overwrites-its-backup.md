# D21: a backup's cursor overwrote the backup

## How it showed

`onetrip backup --to F --cursor F` exited 0, and left only the cursor.

## The cause

The cursor was saved as the feed saves it, by replacing whatever has that name, and that of its
draft.

## The fix

The command refuses a cursor file that exists or is the backup, before it begins. The file is
created in a way that cannot replace another.

## The test

`a_backups_cursor_replaces_no_file`.

## The cost

A script that took each backup with the same `--cursor` must now delete that file first.
