# W3601: a stale read overtook the write ahead of it

## How it showed

An outside test pipelined `SET k 1`, `READONLY 1000` and `GET k`, and got the old value.

## The cause

A connection notes the tags of its commands only from its first `READONLY ms`, so earlier commands held
no read back. It did not note them while `CLIENT TRACKING` was on either. So a read could also pass a
write from before `CLIENT TRACKING OFF`, and a write could pass a read from before `CLIENT TRACKING ON`.

## The fix

No read is stale until the commands from before the mode have been answered. Under tracking, tags are
noted as at any other time.

## The test

`a_read_does_not_overtake_a_write_from_before_reads_could_be_stale`. The write that passes a read was
found by reading, and has no test of its own.

## The cost

Reads that are pipelined behind the first `READONLY ms` go to the leaders, if commands on data are
unanswered ahead of it.

## In a batch

A test of this fix found that a batch's read could still be stale, if it had waited behind another
command until the write on its tag was answered. No read is stale now once its batch has waited. The same
test has that case.

That costs even a read-only user: `GET a`, `GET b` and `MGET a b c` in one batch took 165 ms, where they had
taken 1 ms. Behind a blocking pop, 5 of 1,696 random pipelines of redis-py still missed their own write.
We infer that the package begins a new batch there. That case is open.
