# D1519: a start that was refused had already cut the only log

## How it showed

A test of the core zeroed one sector of a lone node's log. The start said that it had left the
folder as it was, and 9 of 999 acknowledged values were left in it.

## The cause

Recovery cuts the newest files at the first bad record. Only afterwards do the watermarks show that
the records behind it had been synced.

## The fix

The newest file of each of the log's queues, and the store's manifest, are read before recovery, and
put back if the folder is found damaged.

That does not cover tables which RocksDB deletes because a damaged manifest no longer names them. That
is [D1952](D1952-damaged-manifest-deletes-tables.md).

## The test

`a_damaged_file_keeps_what_lies_behind_the_damage`.

## The cost

Each start reads those three files once more, and holds them in memory while it opens the disk.
