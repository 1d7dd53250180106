# Counting a deadline from the client's send

## The problem

In 0.5.0 a write's deadline counted from its arrival. A send that lay in a proxy could therefore overwrite
what its client had written since, or run again once its token had gone ([D8](bugs/D8-late-first-send-outlives-its-token.md)).
We had called that impossible to fix, which is true only while the client says nothing.

## The design

The client reads the connection's clock as it connects. Each send carries that reading plus 0.999 of the
time since, which errs early. The node counts the deadline from there, and every answer is a fresh reading.
The nodes do the same among themselves, in `remote_clock.rs`. No wall clock is involved.

| Choice | Why |
|---|---|
| The clock belongs to the connection | A reading then needs no boot id, and cannot be taken to another node. |
| The first question is the negotiation | A node of 0.5.0 refuses an unknown word of `BATCH`, and runs the commands with no token. |
| Packages put the time in `BATCH` | We first sent `SENT ms` ahead of it, which needs no negotiation. But that adds a command and a reply to every call. The Rust client has no `BATCH`, and does use it, at most every 10 ms or 32 KiB. |
| All commands of a send have one time | If one message is overdue, so are those behind it, and none overtakes it. |
| The best reading counts, and not the last | A reading waits behind earlier replies for up to a timeout. The next send would have had no time left. |
| A reading below the stamp replaces the best | A time daemon can run the client's clock 8% fast for a while. That would otherwise stay in the estimate for hours. |
| The time is taken before the age | A pause between the two then makes the send overdue, and not the age too small. |

We could have spared the first question, since any reply shows that the connection's clock has passed zero.
But some connections have no greeting, and the first write through a proxy would have been unguarded.

## Idle and suspended clients

The allowance for drift takes 3.6 s an hour from an idle connection's next write. After nearly three hours
the node refuses it at once, and the repeat has a fresh reading. Asking first would cost the same one round
trip, so the packages have no rule for this. The Rust client has a task for each connection, which reads the
clock every minute. A suspend that the monotonic clock misses costs the same one repeat.

A machine that is frozen with all its clocks also underrates the age of its batch, and could repeat it after
its tokens had gone. So a reading has the cluster's date too, and the age is the greatest by three clocks. We
first made the connection's clock itself follow the date. But a node that does not know the date yet would
have made a batch look decades old.

## Slow links

This was the hard part. A repeat brings its whole batch again, so on a link that needs 18 s for it, the end is
overdue at every try. Release 0.5.0 got such a batch through.

| Option | Verdict |
|---|---|
| New stamps within the batch | The kernel or a proxy swallows megabytes at once, so those are just as old. |
| More time for a longer batch, or a stamp in the future | A cancelled write could land that much later. It weakens the promise. |
| Make a new batch of what was refused | One `UNKNOWN` at the edge of the deadline needs the old batch again. A single large value never gets through. |
| The node reads ahead for the client's heartbeats | It is exact, but the blocking clients would need timers, and would hear nothing meanwhile. |
| The node keeps the commands, and the repeat is one line | Chosen. It costs a copy of each batch of over 16 KiB until its replies are out, which is dropped when memory is short. |

The two clients that share a connection had one more hazard. With a long queue, each repeat enters behind all
the others, and every send is overdue. So ioredis keeps at most 4 MiB under way, and has all of it kept. The
Rust client sizes its window by the lag that the readings show. After a refusal it also calls back what is
queued, since that would overtake the refused command. We did not begin with a small window, since it could
grow only once for each round trip between regions. One command of the Rust client must now cross the link
within `request_timeout_ms`, where it had 5 s more.

## Three leads that were traced with it

- **A batch's age was checked only at its `BATCH` line.** That was real. The node now refuses the rest of a
  repeat that arrives too late, which covers the packages of 0.5.0 too.
- **A repeat could run a command that had got `NOPERM`.** That was real, if the user had gained rights. A
  read-only user can write no token, so the node cannot remember the refusal. Ending the repeats would have
  failed the pipeline's other commands. So a package sends an unknown command in its place, which ends the
  round just as the refusal did.
- **ioredis missed the key behind a `STORE` that was a `Buffer`.** That was real. The library's table now gets
  every short word as a string.

## The tests

`crates/lab/tests/clients/held_sends.rs` covers the node. In `clients/tests/cases.py`, a relay holds a send or
its last bytes, slows the link, moves the clocks in the readings, and plays a node of 0.5.0.
