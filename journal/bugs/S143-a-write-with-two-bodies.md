# S143: a writer's write with two bodies is replayed ahead of an acknowledged one (open)

## How it showed

In the simulator, a client gave the next leader's witness a write to one key, and the other
witnesses a write to another key, under one id. After a failover it was replayed before an
acknowledged `PERSIST` of the first key, and expired that key.

## The cause

Witnesses list their records by id alone, and the new leader takes any holder's body. Only a user
who may write can do this, and only with a client of its own making.

## The fix

None has been tried yet. The witnesses' lists could carry a digest of each body.
[S141](S141-forged-read-expires-a-kept-key.md) was the same for read-only users, and is fixed.

## The test

`a_forged_write_is_not_replayed_ahead_of_an_acknowledged_one` shows it, and is expected to fail.
