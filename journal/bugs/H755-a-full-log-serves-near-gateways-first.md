# H755: a full log serves the nearest gateways first

## How it shows

Seed 26202478 with `--forgetful --harsh --restless` fails `Progress`, at b551501 too. It was the only
one of 50,000 to fail, and it gives no wrong answer.

## The cause

A leader whose log is full dropped a write, and kept no place for it. This schedule's log holds 1,500
bytes, which is two writes. Its gateways send a dropped write again after 700 ms and give up after
800 ms. The judge has all eight write at once, in four rounds. Each round acknowledges the first two
writes to arrive, and the farthest gateway is left over. Its last write runs when it is sent again,
and is answered 0.1 s after it has given up.

In five runs with the default timeouts, near gateways overloaded the log for a minute with 8 to 2,000
streams. The log was found full in four of them. No write of the far gateway failed, and the slowest
took 3.1 s.

## A second seed

Seed 28204951, with the same options, failed `Progress` in a sweep of 200,000 at 9c18509. Its trace
at b551501 is the same byte for byte, and it gives no wrong answer. It has the same log of 1,500
bytes and the same timeouts, and one node is dead. The gateways in regions 2 and 3 fail all four
rounds.

| Round | Acknowledged | What the two gateways met |
|---|---|---|
| 1 | 2 of 8 | The log was full of probes. |
| 2 | 1 of 6 | Their sessions had expired, since the schedule had set dates two hours wrong. |
| 3 | 3 of 5 | Three nearer gateways' writes had filled the log, with 1,518 bytes. |
| 4 | 0 of 2 | The leader's own cleanup had filled the log, with 2,532 bytes. |

The last round shows that background work can take the room too. It begins only while the log has
room, but one tick forgets all idle sessions, which here were 24. The log was full for 0.2 s. Both
writes were dropped in that time, and ran when they were sent again. The leader's answers came 0.1 s
after the gateways had given up. The default log holds 32 MiB, and the default timeout is 10 s.

Cleaning up in smaller steps might save this seed, but would not have saved its third round or the
first seed, so it was left as it is.

## What was tried

A gentler judge was tried and taken out again, which is
[T751](T751-the-judges-probes-overload-a-tiny-log.md).

## The fix

A write that finds the log full is parked, and the oldest runs first when there is room, ahead of
new arrivals. Its client is still told that the log is full. Parking alone did not pass the test,
since the nearest gateways then took the room for parked writes. So each session has one place
beyond that room.

The first version failed seed 2063. The answers to parked writes now follow the word that the log is
full, and made the client forget that others had been dropped. It then sent those again eight times
more slowly. It now remembers for a second.

## The test

`every_gateway_gets_a_turn_at_a_tiny_log` in `crates/sim/src/ending.rs` failed before.
