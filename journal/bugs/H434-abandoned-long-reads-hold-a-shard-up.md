# H434: long reads that nobody waited for held a shard up for over a minute

## How it showed

In schedule 9031120 with `--forgetful --harsh --restless`, at de59a19, the gateways' pipelines were
still being worked off a minute after their callers had timed out, at a few writes a second. Its
limit on long replies was tiny. At a server's limit, 30,000 pipelined reads of a megabyte would take
two minutes.

## The cause

The leader kept every read that waited for that limit, and ran each in its turn, however old. New
reads waited behind them all. So did the writes that followed a logged read, which its client cannot
take back.

## The fix

A read is overdue once it has waited in the leader for 10 s, which is how long callers wait by
default. An overdue plain read is dropped from the line, and a client that still wants it sends it
again. An overdue logged read is not run while long replies are at their limit. It is answered
`TRYAGAIN` by the ordered path, as when the log has no room for its reply.

## The test

`a_pipeline_of_long_reads_holds_up_its_writes_no_longer_than_callers_wait` and
`long_reads_that_nobody_waits_for_any_more_hold_up_no_others`.

## The cost

With a `request_timeout_ms` of over 10 s, a pipelined read in such a flood may fail sooner than its
timeout. No format changes.
