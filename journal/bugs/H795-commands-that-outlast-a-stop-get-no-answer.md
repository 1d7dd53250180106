# H795: commands that outlasted a stop got no answer

## How it showed

The outside checker saw six reads across shards lose their connections when a stop's 8 s ran out,
which breaks P17. So did every command under way at a node that was stopped with no majority up.

## The cause

A stop waits for less time than `request_timeout_ms`
([H725](H725-a-stopping-node-drops-its-slow-commands.md)), and nothing answered what was left.

## The fix

When its time is up, the gateway wakes every connection. Reads that are still under way get
`TRYAGAIN`, and writes get `UNKNOWN`. So does a command that holds up its connection, such as
`FLUSHDB` or `KEYS`. Replies that have arrived are kept, and outcomes that come later are dropped. The
node waits for at most 2 s more for the connections to take that turn, and not for their clients to
read.

## The test

`a_node_that_is_told_to_stop_fails_the_commands_that_outlast_it`, and
`giving_up_keeps_what_has_arrived_and_leaves_only_writes_in_doubt` for which error each gets.

## The cost

Each connection joins a shared list when it opens, and reads a flag in each turn. A client that has
not read its replies by the end of the 8 s still loses those that the kernel had no room for.

## The review

It was reviewed by reading only. `TRYAGAIN` goes only to commands that change nothing, an outcome
that comes after its error is dropped, and whatever follows on the connection is refused before it
is sent.
