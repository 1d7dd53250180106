# S390: read-only users can crowd out a writer's reads across shards (open)

## How it showed

By reading, as what [S342](S342-readers-fill-the-leader.md) left, and then in a unit test.

## The cause

A read across shards is made of steps, and nothing in them says whose they are. The leader counts
them all as a read-only user's, or such a user could fill the writers' room with them. So once
readers have filled their room, a writer's step that has to wait is dropped, and the read can time
out. It changes nothing, and gets no wrong answer.

## What is left

We have not tried a fix. The class would have to go from the connection to the transaction's
coordinator, and on with each `Peek` between leaders, which changes the wire.

## The test

`readers_leave_room_for_a_writers_read_across_shards` is expected to fail.
