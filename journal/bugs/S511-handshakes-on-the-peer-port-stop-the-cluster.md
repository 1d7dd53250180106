# S511: strangers' TLS hellos on the peer port stopped the cluster

## How it showed

Strangers sent each node's peer port TLS hellos, 900 at a time. Other clients' writes waited 10 s
and ended in `UNKNOWN`.

## The cause

The fix of [S91](S91-costly-turns-unseat-leaders.md) had handshakes take turns only on the Redis
port.

## The fix

They take turns on the peer port too, in a queue of their own. The slowest write then took 0.34 s.

## The test

`strangers_handshakes_are_spread_over_passes`.

## The cost

A node that dials again waits in the same queue, behind at most 1,024 handshakes.
