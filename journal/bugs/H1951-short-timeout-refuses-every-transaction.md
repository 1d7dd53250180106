# H1951: with a short timeout, every write across shards was refused

## How it showed

A test of the new `FLUSHDB` set `request_timeout_ms` to 250 on an idle node. From 10 s after the
start, every `MSET` across shards and every `FLUSHDB` got `TRYAGAIN`. No release had the bug.

## The cause

A deadline's margin is a fortieth of the time from the write's send to its deadline. The session of
transactions' steps never gives up, and worked the send out from that endless timeout. So it dated
each step at the process's start, and the margin grew to its limit of 250 ms.

## The fix

That session keeps its callers' timeout too, and dates its steps by that.

## The test

The scenario `trade_fits_into_a_short_timeout`.

## The cost

None.
