# H23: contended trades can wait for minutes (open)

## How it showed

With 1,500 clients that traded among 30 keys, some waited 109 s, though the totals were exact.
Pipelined reads across shards have also timed out under faults.

## The cause

Such trades commit about 25 times a second, and one that times out is repeated as a new one, at the
back of the queue. We have not confirmed that this is the whole cause.

## The fix

None has been tried yet.

## The test

`known-issues/H23-contended-trades-wait-for-long.py` shows it, and is expected to fail.
