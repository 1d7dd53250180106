# S2702: a reader's pipelines failed another user's write of the same key

## How it showed

The guide to security admitted a wait. With 20 read-only connections that pipelined reads of a
megabyte, a small write through the same node got `UNKNOWN` after 10 s.

## The cause

A write followed its session's logged reads of its keys, whoever had sent them.

## The fix

Only its own connection's commands follow a logged read. The leader already had to cope with that,
since a logged read that had passed another was not followed either. If a write overtakes the read,
the read conflicts with it, and a read that has a conflict hides none. So the rule that let reads
pass reads is gone too. The slowest write of that case now takes 0.8 s.

## The test

`a_write_follows_the_logged_reads_of_its_own_stream_alone`. The break
`PassedLoggedReadHidesConflict` guards the leader's rule.

## The cost

A logged read that is overtaken waits for that write's commit.
