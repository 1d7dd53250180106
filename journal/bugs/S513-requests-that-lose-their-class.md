# S513: readers' scans and script look-ups had writers refused

## How it showed

A hundred read-only connections sent `SCRIPT EXISTS` with 1,024 hashes. Another user's `INCR` at
that node got `TRYAGAIN` 10 times in 37.

## The cause

The gateway sent those requests, and those of `EVALSHA`, `SCAN`, `DBSIZE` and `RANDOMKEY`, outside
the connection's stream, so the fix of [S262](S262-readers-have-writers-refused.md) missed them. A
leader likewise took a read that only witnesses had got for a writer's, which we saw only in a unit
test.

## The fix

Those requests go in readers' streams. An orphan that only reads counts as a reader's.

## The test

`readers_who_ask_for_many_scripts_have_no_writer_refused` with a real node, and
`reads_that_only_witnesses_got_take_no_room_from_writes`.

## The cost

While readers fill the leader's room, an orphan that only reads stays with its witnesses, and keeps
its keys off the fast path.
