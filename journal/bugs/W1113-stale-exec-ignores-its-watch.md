# W1113: after READONLY ms, a block of reads ignored its WATCH

## How it showed

An outside test of the server saw such a block go through after its key had changed, and fail when
it had not.

## The cause

EXEC had taken the watches from the session before the block was sent, so it passed for a stale
read.

## The fix

A command that carries watches is never a stale read.

## The test

`a_block_of_reads_goes_by_its_watch_though_reads_may_be_stale`.

## The cost

None.
