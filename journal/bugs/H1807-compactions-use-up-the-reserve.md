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

No test in the repository fills a real disk, since that needs a mount. The outside script that
showed the bug was rerun.

## The cost

Near the reserve, deleting a large file can delay an fsync.
