# S141: a read-only user could make a failover lose an acknowledged write

## How it showed

In the simulator, a reader gave one witness a `GET` of a key, dated far ahead, and gave the others
another read under the same id. A `PERSIST` of that key completed by the fast path, and the leader
died. The node with the forged read took over once the key's old time had passed, and the key was
gone.

## The cause

Witnesses list only ids, so the read seemed to have a quorum although it conflicted with the write.
It was replayed first, and by its date the key was overdue.

## The fix

A request that completed meets no overdue key in its replay. So a read that does meet one is dropped,
and expires nothing. An honest client sends it again.

A writer could still do the same, until the fix of [S143](S143-a-write-with-two-bodies.md).

## The test

`a_forged_read_does_not_expire_a_key_that_an_acknowledged_write_kept`.

## The cost

Such a read, and the writes that follow it, run only when their client has sent them again.
