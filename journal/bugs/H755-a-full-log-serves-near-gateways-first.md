# H755: a full log serves the nearest gateways first (open)

## How it shows

Seed 26202478 with `--forgetful --harsh --restless` fails `Progress`, at b551501 too. It was the only
one of 50,000 to fail, and it gives no wrong answer.

## The cause

A leader whose log is full drops a write, and keeps no place for it. This schedule's log holds 1,500
bytes, which is two writes. Its gateways send a dropped write again after 700 ms and give up after
800 ms. The judge has all eight write at once, in four rounds. Each round acknowledges the first two
writes to arrive, and the farthest gateway is left over. Its last write runs when it is sent again,
and is answered 0.1 s after it has given up.

In five runs with the default timeouts, near gateways overloaded the log for a minute with 8 to 2,000
streams. The log was found full in four of them. No write of the far gateway failed, and the slowest
took 3.1 s.

## What was tried

A gentler judge was tried and taken out again, which is
[T751](T751-the-judges-probes-overload-a-tiny-log.md). A leader could keep room for those whose writes
it has dropped, oldest first. That is a new rule of the protocol, and has not been built.

## The test

`every_gateway_gets_a_turn_at_a_tiny_log` in `crates/sim/src/ending.rs` is expected to fail.
