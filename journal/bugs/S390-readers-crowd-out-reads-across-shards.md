# S390: read-only users could crowd out a writer's reads across shards

## How it showed

By reading, as what [S342](S342-readers-fill-the-leader.md) left, and then in a unit test. On
real processes, nine read-only connections sent endless scripts of 20 kB on two shards for 20 s.
Writers on other keys then got `TRYAGAIN` for 513 of 551 `MGET`s across shards, and for 78 of 112
trades. With the fix none failed. That is one run of each.

## The cause

A read across shards is made of steps, and nothing in them said whose they were. The leader counted
them all as a read-only user's, or such a user could have filled the writers' room with them. So
once readers had filled their room, a writer's step that had to wait was dropped, and the read could
time out. It changed nothing, and got no wrong answer.

In the gateway it was the other way round. All steps were in one stream, which counted as a
writer's. So readers' steps could have a writer's reads and trades across shards refused.

## The fix

An attempt whose jobs are all reads by read-only users sends its steps in a readers' stream. The
leader keeps that class with the reading, passes it on in each `Peek`, and gives it to the work that
runs the requests. Readers' readings take no room from others' while they are under way. A request
now also keeps its class when a handoff passes it on.

## The test

`readers_leave_room_for_a_writers_read_across_shards` and the two tests after it, and
`only_the_steps_of_readers_reads_go_in_a_readers_stream`. The first replaces the expected failure of
that name, which asked only for a class. It takes a whole read through a leader.

## The cost

A peek is one byte longer, so `WIRE_VERSION` is 13. Clients send no new kind of message. Readings
may take twice their share of the leader's memory. A writer who fills the leader with reads across
shards now has its gateways slowed, as with any other request.
