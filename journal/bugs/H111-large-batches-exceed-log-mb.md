# H111: large batches kept the log over `log_mb`

## How it showed

After a burst of large writes, the log's files stayed at 86 to 185 MB with `log_mb = 64`. The same
happened at b542b10.

## The cause

raft-engine takes every file to be a thirty-second of the bound, but closes one only after the batch
that fills it. So files of up to 17 MB counted as 2 MB, both while in use and while they waited to be
reused. Our own estimate of what is still needed took a shard's entries to be alike in size, so many
small ones that were kept could hide that large ones had gone.

## The fix

`storage/src/log/space.rs` counts the files' real lengths, and purges go by those. raft-engine would
reuse a fixed number of files, so its reuse is off and we do our own: a purged file is renamed to
`.spare`, and spares are deleted while all the files take over nine eighths of the bound. A start
deletes them all. The estimate keeps each entry's size.

## The test

`files_that_end_with_large_batches_come_back_within_the_bound`. `a_purged_file_is_reused` shows that
reuse still happens, and the power cuts of `storage/tests/faults` cover it.

Entries are needed until the store's next flush, which may be a minute away. Until then the files
may be larger, as [the guide](../../docs/configuration.md) says. After 75 s the reproducer's files
took 62 MB in two runs, and 275 MB at f25aecf.

## The cost

One more rename for each file, off the path of writes, and four bytes of memory for each entry of
the log.

## The review

In over 10,000 cases of `storage/tests/faults` with fresh seeds, one sound disk was condemned. The
fix had caused that: see [D341](D341-an-unsigned-log-file-was-reused.md). Those tests now also cut
the power at the log's own renames. A spare that an operator had deleted stopped the node when it came
to delete it too, which `a_spare_that_is_gone_is_no_error` now covers. The review also found
[H340](H340-a-slow-reader-gets-a-reused-file.md).
