# O2301: A missing blob file goes unnoticed

## How it showed

A review found that `status --wait` counted a follower that had lost values.

## The cause

RocksDB opens a blob file only when it needs a value, and a follower reads none.

## The fix

A start checks that every blob file in the manifest is there, and is long enough. One that is
deleted beside a running node is still found only when it is read.

## The test

`a_blob_file_that_is_missing_or_short_is_noticed_before_anybody_reads_it`.

## The cost

One `stat` for each blob file at a start.
