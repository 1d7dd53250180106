# S262: a read-only user had a shard's writers refused

## How it showed

Eight read-only connections pipelined endless scripts on one shard. Another user's `INCR` there got
`TRYAGAIN` 46 times in 52, with `memory_mb = 2048`. It was 73 in 75 if 400 connections sent one
script after another. Pipelined reads of long values did the same now and then.

## The cause

A gateway refuses new requests for a shard once too many are waiting, whoever sent them. One
connection is held to half of that, but one user may open many. The leader would have let the cheap
write pass the scripts, had it ever been sent.

## The fix

The streams of users who may not write have numbers of their own (`protocol/src/client/readers.rs`).
Their requests do not count against anybody else, in the gateway's session, its window, its table of
forwarded requests, or its queue of transactions. No message has changed.

## The test

`readers_who_fill_a_shards_queue_have_no_writer_refused` with a real node, and
`a_user_or_a_connection_that_overloads_a_shard_is_refused_alone`. The three attacks now have no writer
refused, on one node or through all the nodes of three regions. The slowest write took 1.6 s.

## The cost

Waiting requests may take twice their share of memory. Under an overload, read-only users are refused
first. They can still have each other refused.

## The review

The counters neither leak nor underflow. But the fix ended at the gateway, and readers could still
fill the leader: see [S342](S342-readers-fill-the-leader.md).
