# H2004: a burst of messages, or `PUBSUB CHANNELS`, stalls a node

This bug is open.

## How it shows

An outside test of limits published one block of messages to many subscribers, which took a node far
past `memory_mb`. A read-only user's costly pattern stopped a node's network threads.

## The cause

Both loops run to their end on a network thread, and mailboxes are charged only afterwards.

## What might fix it

Work in slices, and charge each mailbox as it grows.

## The test

`known-issues/slow/H2004-burst-of-messages-takes-gigabytes.py` and
`known-issues/slow/H2004-readers-pubsub-channels-stalls-a-node.py`, which is expected to fail.
