# S530: a read-only user filled the writers' room with decisions

## How it showed

By reading, in a review of [S342](S342-readers-fill-the-leader.md), and then on real processes.
Nine read-only connections sent endless scripts on two shards that first asked the time. Writers on
other keys got `TRYAGAIN the shard's log is full` and the like for 208 of 232 trades. With the fix
none failed, though the slowest took 6.8 s on a crowded machine. That is one run of each.

## The cause

A script that reads several shards takes locks if it asks the time, or if its keys keep changing. It
then runs in a decision, which is a write, and the leader took every write for a writer's. So a
read-only user's endless scripts waited in the writers' room, and in their turns.

## The fix

The coordinator marks such an attempt's steps, as for
[S390](S390-readers-crowd-out-reads-across-shards.md), and the leader keeps the mark on a decision.
One that waits for its locks' values is bounded by the readers' room too. Locks stay in the writers'
class, since they run no script and their releases must not wait.

## The test

`readers_decisions_leave_room_for_writers`.

## The cost

A reader's decision may wait longer while its keys are locked. A review found that this kept writers
from those keys, so it is now cut short
([S666](S666-readers-decision-keeps-its-locks-in-the-queue.md)).
