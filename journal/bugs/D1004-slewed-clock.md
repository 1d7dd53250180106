# D1004: a slewed clock ended keys early, and let an overdue write run

## How it showed

An outside test slewed the leader's clocks by one part in twelve, as chrony may. A key went 6 s
early, and an overdue save overwrote a later one.

## The cause

`Instant` is `CLOCK_MONOTONIC`, which a time daemon slews along with the wall clock. The protocol
allows one part in a thousand.

## The fix

`Uptime` is built on `CLOCK_MONOTONIC_RAW`, and so are the waits for other nodes' leases.
`CLOCK_BOOTTIME` alone would count suspends, but is slewed too.

## The test

`a_slewed_clock_puts_no_deadline_off`.

## The cost

A reading of the clock takes three calls into the vDSO in place of one.
