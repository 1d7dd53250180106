# D2300: Another program's RocksDB is deleted if it has no table

## How it showed

A reading of the check for foreign files.

## The cause

A `store/` with only RocksDB's file names and no table passed for a half-made store of ours.

## The fix

Our store never writes RocksDB's own log. So a folder with no proof of being ours is refused if such
a file has anything in it.

## The test

`a_folder_with_files_of_another_program_is_refused`.

## The cost

None.
