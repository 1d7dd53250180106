# H2004: a burst of messages, or `PUBSUB CHANNELS`, stalled a node

## How it showed

An outside test of limits published one block of 10,000 messages to 3,000 subscribers, which took a
node far past `memory_mb`. A read-only user's costly pattern stopped a node's network threads.

## The cause

Both loops ran to their end on a network thread, and mailboxes were charged only afterwards.

## The fix

Messages wait in one backlog, and are copied only while the mailboxes have under 8 MiB that their
threads have not taken. Senders wait while it has over 4 MiB: a connection before its next reply
that publishes, and another node's line before its next read. The node of that test now peaks at 88
MB. A shared log for each topic was weighed. It makes publishing cheap, but then nothing slows a
publisher down, and subscribers that read at full speed would be dropped.

`PUBSUB CHANNELS` runs on another thread, one at a time for each user, and for half of the timeout
at most.

## The test

The two tests in `crates/lab/tests/clients/fan_out.rs`.

## The cost

During such a burst, the node's other messages and its `UNSUBSCRIBE`s wait behind it.
