# One deadline for each command

## The problem

A command can wait in its socket, at the door, in the planner and in its shard's session. A session gave each a whole timeout from when
it was handed over, and a read could wait at the door without end. So reads had no answer for [a whole outage](bugs/H7910-reads-wait-for-ever-at-the-door.md),
[held ones](bugs/O7913-held-read-gets-a-timeout-of-its-own.md) took a timeout each, and a write that passed the door after 7.5 s could be
answered after 17.5 s.

## The design

`crates/gateway/src/deadlines.rs` has the rules, and reads no clock.

- A write's time counts from its arrival. A read's counts from its arrival or from when its connection was last served, whichever is later.
  A connection is served by an answer that is no refusal, and while it is idle or its client does not read.
- A command that is overdue is refused unsent.
- One that is sent after a twentieth of its timeout is given up by the gateway, a twentieth after that timeout. A write then gets `UNKNOWN`,
  which is true, since its deadline has passed. Replies leave in order, so a connection needs one timer, and only for such commands.
- A connection at the door asks the kernel ten times in a timeout whether its client has hung up. Its command then waits for only 35% of the
  timeout, unless it belongs to a bulk load or has over 2 KiB of input behind it.

## The options

These were weighed on paper, unless they say otherwise.

| Option | Why not |
|---|---|
| Pass a read's deadline to the sessions | Sessions, the forwarder, local reads and the coordinator each find old requests by the order of their beginnings. All four would need an index by deadline, and a pipeline that moves on could not put it off. |
| Count a read's time from its arrival alone | A pipeline of reads that takes longer than the timeout would fail, and so would a client that reads slowly. |
| Count any reply as service | `PING` between reads would give each of them a timeout of its own again. |
| Give up exactly at the timeout | A leader's `TRYAGAIN` or success is often on its way just then, and says more than `UNKNOWN`. |
| Drop a waiting command at the end of input | TCP does not tell a close from a half close. `nc` would lose its replies, and a client that writes and closes its writes, for a wait of 2 ms. |
| Wait a tenth of the timeout after a hang-up | This was built, and an outside test of it cut a region off for 3 s. All 16 writes of clients that had closed or half closed were refused, and none of the others. |
| Read on without a bound, as behind a pop | What is read counts against its deadline, so a bulk load would be refused sooner. |

## What remains

The node knows nothing of the age of input that has waited at its sender, or behind over 8 KiB that were a timeout old. Such a read's time
begins when it is parsed. A hang-up behind over 2 KiB of input is noticed only when the wait ends.
