# H621: a long replay of large writes starved the shard's other keys

## How it showed

A review ran [H4](H4-replay-ignores-the-logs-bound.md)'s reproducer with writes instead of reads: 900 pipelined `APPEND`s, `GETEX`s
or transactions on a value of 1 MB, and a failover. Another client's writes to another key stopped for
about a minute. Without the failover they waited under 3 s.

## The cause

Requests wait for a new leader in one line. The first needed all 900 replays, which is 900 MB of log,
and nothing could pass it. The replay also went on as soon as its entries were committed, when the log's
tail was still full, so a request that had passed would have been refused.

## The fix

When a request's replay fills the log, that request goes to the back of the line, with those of its
session and those on its keys. The replay then waits until the store has made room too. That also
bounds its memory while the store is slow.

## The test

`a_replay_that_keeps_filling_the_log_lets_other_keys_through`. On real nodes, the other client now
waits under 3 s for each write.

## The cost

A replay that fills the log also waits for the store each time. Requests on the large value still wait
for the whole replay, as they must.

## The review

Five real nodes replayed a pipeline that mixed a large key with a small one, and every reply was in its
order. When the new leader's disk hung during the replay, another node finished it, and other writes
waited under 7 s. The totals were exact then, and also when that leader was killed.
