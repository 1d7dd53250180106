# O1851: nearly full disks refuse requests that fit

This bug is open, and came with [the account of the room](../full-disks.md).

## How it shows

A test of the fixes for full disks found `BLMOVE` and a one-byte `ONCE token GET` refused. With 5
MiB free, a `DEL` got `UNKNOWN` and a read got `TRYAGAIN`. A second test found batches of reads
refused. 0.4.0 served all of these.

## The cause

Moves that block, and reads under tokens, count as growth. The log's last stop is above 5 MiB. Two
tests in `crates/lab/tests/cluster/full_disks.rs` required deletions with less room than that. They
were given more room along with the fix, and so are weaker than they were.

## What might fix it

List the blocking moves as not growing, judge a read by its reply's size, and lower the last stop.
Then give those tests their former sizes.

## The test

The four programs `known-issues/slow/O1851-*`, which are expected to fail.
