# H2606: a package's pipeline of large reads on one tag never ended

## How it showed

An outside test of the client packages read 120 values of 1 MB.

## The cause

Each repeat read the answered values again, and met the shard's limit at the same place.

## The fix

A repeat skips them.

## The test

`answered_reads_are_not_read_again`.

## The cost

None.
