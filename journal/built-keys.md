# Keys that a script builds

## The problem

Rate limiters and job queues pass a script a prefix, and let it add a window's number or a job's id.
Every such call was refused, because all of the protocol goes by the keys that a request names.
Witnesses find conflicts by them, leaders find locks by them, and a new leader holds a request back
until it has replayed what was on them.

## Options

None of the rejected ones was built, so they have no numbers.

- **Let the executor load the key when the script asks.** One run is enough. But the leader has
  checked replays and flushes before the run, by the named keys, so each check would need a second
  form that comes afterwards.
- **Let a script conflict with its whole tag.** It needs no second run, but nobody knows beforehand
  which scripts build keys, so each of a player's scripts would conflict with all that player's
  writes. That is the main path.
- **Answer "name this key too", and let the gateway send a new request.** The leader and witnesses
  need no new rule. But each key costs a round trip between regions, and the next command of the
  pipeline has run by then.
- **The leader adds the key and starts the request again** (built). From there on it is a request
  like any other, and every check sees the key. The price is one more run for each key, so the work
  grows as the square of their number, and a request may have 256.

## What had to be new

Three rules remain, each with a scenario that loses an answered write or read without it.

| Rule | Break |
|---|---|
| The write takes the ordered path, and is not replayed. | `BuiltKeyIsFast` |
| It conflicts with later writes of its own session. Normally the client waits for its own earlier writes on a key, but it does not know of this one. | `BuiltKeyIsFollowed` |
| For the same reason, a read of a built key conflicts with its session's uncommitted writes. | `BuiltKeyIsReadEarly` |

The connection's order needed nothing, since it goes by tag.

## Two things that were nearly missed

A plain command that is pipelined behind a trade can run in that trade's batch, where no leader can
add a key. It would have got the old error, but only sometimes. Now the batch ends before it, and
its client sends it as a plain command once the trade is done. That is also why all the keys of a
request must have the one tag. With two tags, it would work only if they shared a shard by chance.

In 0.1.0 such a script could complete by the fast path, with its error as the reply. A new leader
would now drop that record as one that cannot have completed, and with it the completed writes that
follow it. So a program has a flag which says that it may build keys, and one without the flag is
replayed to the old error.

## Review

The random schedules had built keys only in one line of `--assorted --lists`, where no read is
judged. With `--built-keys`, half the operations within one tag build their keys, and are given a
key that nobody else has, so that witnesses see no conflict. They meet trades, locks, WATCH, ONCE,
leases and flushes there. Random schedules now catch all three breaks, at seeds 4, 330 and 1.

No hole was found in the protocol. Of 1,200 fresh seeds, run plainly and with each of `--harsh`,
`--flushes`, `--restless`, `--meddling` and `--forgetful`, one run failed, for a cause that has
nothing to do with built keys. It was seed 7000746 with `--forgetful`, before writes had deadlines.
A node whose monotonic clock ran 13% fast was cut off for 7 s, and its date got 0.8 s ahead though
every wall clock was right. A gateway took that date, so a plain `SET` with `PXAT` found its time
already past. The promises assume that monotonic clocks run at the right speed, but the simulator
lets them be 20% off, and its judge of leases allows for wrong dates only when a wall clock is
wrong. The judge was left as it is, so other seeds may fail in this way.

On five real regions, 60 connections
mixed plain, built and cross-shard increments and reads of 20 counters while one or two nodes were
killed six times. Of 20,774 answers none was lost, doubled, stale or out of its pipeline's order.

One bug was found. A block whose second script built a key from `math.random` never finished, and
got the error for 256 keys. A script's draws are seeded by the steps taken so far, and the check of
the tags was charged for each key, so each run drew another number. That check is now made once and
is free.

Two limits remain. A long script runs once for each key, so 255 keys took 4.5 s, and one that names
a key after the microsecond of `TIME` meets the limit. And such a script [joined no
batch](bugs/H900-some-commands-join-no-batch.md).

Since 0.6.0 one run finds all of a script's keys, and the limit is that of any request.
[BullMQ needed that](streams.md#what-the-frameworks-needed-besides).
