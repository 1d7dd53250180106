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

## Behind any command that waits

The first fix only held a read back while the write was unanswered. So any command between the two that
waits for earlier replies opened the hole again: `SET k`, `INFO`, `GET k` missed the write 19 times in 20,
and so did a package that split its pipeline. A rule for batches alone, that no read is stale once its
batch has waited, had hidden most of that and cost even read-only users a round trip.

A connection now keeps the time at which its last command on each tag was answered, and a stale read takes
only a checkpoint that was asked for after that. Pops, `FLUSHDB` and the commands from before the mode
count for all tags. A batch's reads also count from the connection's start, and a repeat's from now, since
the pipeline may have begun on another connection. The rule for batches is gone.

One time for the whole connection would have been simpler. But a connection that many players share writes
all the time, and would never have been answered in its region. Counting from the start of every
connection would have done the same to those that live for one web request.

The test is `a_stale_read_sees_what_its_connection_has_written`.
