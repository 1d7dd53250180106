# W2984: commands get ahead of waiters just after a change of leader

This bug is open.

## How it shows

An outside test of the fix of [W2012](W2012-command-across-shards-overtakes-a-waiter.md) found it.
Each of 400 workers had waited for seconds, and got a push with a DEL behind it while
`leader_regions` was changed. Sixteen of them were not served. An expiry, an LMOVE and a younger
waiter got ahead in the same way.

## The cause

Only the leader's node knows who waits. Its successor serves before the waiters have joined again.

## What might fix it

A leader that hands off could send its lines along, but one that dies cannot. So a new leader would
have to hold every removal from a list or a sorted set until each node has said that its waiters are
back, or for 3 s. Neither has been tried.

## The test

`known-issues/slow/W2984-new-leader-overtakes-waiters.py`, which is expected to fail.
