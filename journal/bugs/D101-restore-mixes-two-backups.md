# D101: a restore could mix two backups

## How it showed

It was found by reading. The tool opens its file twice. If a newer backup took the name in between,
all of that one's cells were written before the tool noticed. Running it again with the first file,
as the error advised, then finished the restore with the keys of both.

## The cause

Only the checksum at the file's end was compared.

## The fix

The second reading first compares the file's summary, which every later record's checksum covers.
`onetrip feed --backup` does so too.

## The test

`no_cell_is_restored_from_a_backup_that_has_taken_the_files_place`.

## The cost

None.
