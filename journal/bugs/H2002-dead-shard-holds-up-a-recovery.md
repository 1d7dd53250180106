# H2002: a shard without a majority holds up another's recovery

This bug is open.

## How it shows

An outside test of the known limits changed a healthy shard's leader while the deciding shard of one
of its locks was down.

## The cause

A replay that meets a lock waits for the release, and the barrier waits with it.

## What might fix it

Log such writes as deferred behind their locks, and let the barrier pass them.

## The test

`known-issues/slow/H2002-dead-shard-holds-up-a-healthy-shards-recovery.py`, which is expected to
fail.
