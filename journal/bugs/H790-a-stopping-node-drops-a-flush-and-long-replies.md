# H790: a node that was told to stop dropped a `FLUSHDB`, and long replies

## How it showed

With the fix of [H725](H725-a-stopping-node-drops-its-slow-commands.md), a node got SIGTERM while a
`FLUSHDB` was deleting its keys. It closed the connection after 0.8 s with no reply, though the flush
had been applied. A client that read a long pipeline's replies slowly lost the last of them, and a
blocked `FEED READ` got no answer, nor did the commands behind it. That breaks P17.

## The cause

The node waited only while it had a request under way in some shard. A flush sleeps between its
requests, a feed makes none, and a reply may be written long after its request has ended.

## The fix

The node also waits, within the same 8 s, while any connection that has logged in is owed a reply.
Two commands could take far longer, and end early. `FLUSHDB` answers without waiting for the
deletions, and `FEED` answers `TRYAGAIN`.

## The test

`a_node_that_is_told_to_stop_answers_a_flush_that_is_still_deleting` and
`a_node_that_is_told_to_stop_answers_a_slow_reader_and_a_blocked_feed`.

## The cost

A client that does not read its replies makes a stop take 8 s. A connection changes a shared counter
when it is first owed a reply, and again when it is owed none.

## The review

Strangers who flooded the port, an open `MULTI` and half a command did not delay a stop. A read-only
user who did not read, or who kept sending, made it take 8.2 s. Such a stop beside a lost region
still left its note. After the `OK` of a `FLUSHDB` of 400,000 keys during a stop, another node's
`EXISTS`, `DBSIZE`, `SCAN` and `KEYS` found none.
