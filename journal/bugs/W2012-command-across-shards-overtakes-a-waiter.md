# W2012: a command across shards takes an element from a waiter

This bug is open.

## How it shows

The work on [W1224](W1224-trim-overtakes-waiters.md) left it open. A `DEL` of keys in several
shards, right behind the push, left five of five waiters with nil.

## The cause

The leader holds back only commands of one shard until its waiters are served. An expiry is not held
back either.

## What might fix it

Hold back locks and decisions on such a key too.

## The test

`known-issues/slow/W2012-command-across-shards-overtakes-a-waiter.py`, which is expected to fail.
