# H1807: Compactions use up the reserve

## How it showed

An outside test of operations, on small disks. Under small keys, a node's own compactions left under
4 MiB of a reserve of 100 MiB.

## The cause

Deleted files were kept open and freed slowly, while RocksDB counted them as free and began further
compactions.

## The fix

Near the reserve, deleted files are freed at once. Compactions get only room that nothing else has
claimed, and reserve it.

## The test

`near_the_reserve_no_file_is_kept_open` and `a_compaction_reserves_the_size_of_its_files_until_it_ends`.
Each fails without its rule. They fill no real disk, so the outside script was rerun too.

## The cost

Near the reserve, deleting a large file can delay an fsync.
