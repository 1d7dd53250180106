# H25: a shard waits for a whole stall if its leader hands off just then (open)

## How it showed

A slow leader began a handoff just as the log stalled, and the shard answered nothing until the
stall ended.

## The cause

The handoff is a log entry, and the old leader runs nothing after it.

## The fix

None has been tried yet.

## The test

`known-issues/H25-handoff-meets-a-stall.py` shows it, and is expected to fail. It brings the handoff
about by stopping the leader.
