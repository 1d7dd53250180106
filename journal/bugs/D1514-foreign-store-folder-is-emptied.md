# D1514: a wrong `data_dir` lost the files in its `store/`

## How it showed

A test of the operator's tools pointed `data_dir` at a game's folder. `serve --check` passed it, and
the start deleted the files in its `store/`.

## The cause

A folder counted as a node's if any one name in it was ours. With no format file, the store was
taken for half of a new one, and cleared.

## The fix

A folder is a node's if its node file or its format file is readable. Otherwise every name in it,
and in its log and store, must be one that we make.

## The test

`a_folder_with_files_of_another_program_is_refused`.

## The cost

None.
