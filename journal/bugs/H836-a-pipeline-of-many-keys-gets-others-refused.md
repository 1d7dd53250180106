# H836: one pipeline of writes of many keys got others refused

## How it showed

In the reproducer of [H7](H7-witness-holds-the-thread.md), and in its control, another client of the
same node and shard got `TRYAGAIN` several times in each run.

## The cause

A connection is slowed down once it has half of the bytes that its node may have under way for one
shard. It counted only each command's program. But a request also lists its keys, which doubles the
size of such a command, so that half was the whole.

## The fix

A connection counts the keys too. They only slow it down, and are not charged to the budget for
buffers, so no connection is closed that was not closed before. A pipeline can still fill the
shard's log, and one command can be larger than a small node's room for a shard.

## The test

`a_command_of_many_keys_holds_back_as_much_as_its_request_takes`. In three runs of the reproducer
each, 32 of the other clients' writes were refused before the fix, and none after it.

## The cost

The gateway adds up the lengths of each command's keys. A pipeline that is held back by its bytes has
fewer commands under way: half as many if they are all keys, and a few percent fewer if they are
small. This was not measured.

## The review

A command cannot stall its connection, since its keys count only while it is under way, and only
against later commands. Pipelines of 4 MB commands of 10,000 keys, on nodes with far less room for a
shard, were all answered. Some got `TRYAGAIN`, as they did before the fix.
