# T751: the simulator's own probes overloaded a tiny log

## How it showed

Seed 26202478 with `--forgetful --harsh --restless` failed `Progress`, at b551501 too.

## The cause

The judge has every gateway write at once, and gives those that fail four rounds. This schedule's log
held 1,500 bytes, which is two writes. Its gateways sent a dropped write again after 700 ms and gave
up after 800 ms. So each round acknowledged the first two writes to arrive, and the farthest gateway
was left over. Its last write ran when it was sent again, and was answered 0.1 s after it gave up.
The judge called that cluster calm, but had itself overloaded it.

No gateway was starved. In five further runs with the default timeouts, near gateways overloaded the
log for a minute with 8 to 2,000 streams. The log was found full in four of them. No write of the
far gateway failed, and the slowest took 3.1 s.

## The fix

If the third round has both filled a log and got some writes through, the fourth sends its writes one
at a time (`crates/sim/src/ending.rs`). Each gateway still has four tries, and must succeed in one.
Rounds that fill no log, or get nothing through, are judged as before. No set-up or seed has changed.

## The test

`probes_that_crowd_each_other_out_of_a_tiny_log_pass` fails without the fix, and the seed passes with
it. `a_gateway_that_is_starved_among_them_is_noticed` shows that the judge can still fail there.

## The cost

None.
