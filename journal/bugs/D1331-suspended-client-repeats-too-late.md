# D1331: after a suspend, a client repeated a write whose token had gone

## How it showed

An outside test of the clients found it. With `once_ttl_s` at 20 and a suspend of 45 s, one INCRBY
was applied twice.

## The cause

A batch's age came from a monotonic clock, which stops in a suspend. So did the Rust client's last
time to send.

## The fix

All five clients also go by the date. An age never falls, since a node could not parse a header
whose WAITED is above it.

## The test

`repeat_counts_the_time_of_a_suspend` in `clients/tests/cases.py`, and unit tests in Go and Rust.

## The cost

If a client's date jumps ahead, a repeat can end as UNKNOWN, and a pop can time out early.
