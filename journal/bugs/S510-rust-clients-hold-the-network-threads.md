# S510: a read-only user's input on the peer port stopped the cluster

## How it showed

Sixteen read-only connections to each node sent empty frames, questions for the view, or reads that
are costly to screen. Leaders were unseated, and other clients' writes waited 10 to 18 s and ended
in `UNKNOWN`.

## The cause

Redis connections take turns on a network thread ([S5](S5-blank-lines-stop-the-cluster.md)), but a
Rust client's link was read for up to 32 MB at a time. A worker also took a frame of 60,000 short
messages in one round.

## The fix

Users' links take turns by the gateway's fairness limiter, which has moved to `transport`. Read-only
users queue apart from the others, and nodes' links never queue. A read-only user's frame is copied
into pieces of one round's size, which also keep none of its padding alive. On a machine with eight
times as many threads ready as cores, the same attacks then caused no election and no failed write.
The slowest write took 2.1 s.

## The test

`a_readers_endless_input_is_spread_over_passes` and
`a_readers_frame_is_spread_over_rounds_and_keeps_only_what_is_charged`.

## The cost

A user's link takes two locks and reads the clock a few times whenever it is woken, and once for
each frame. A read-only user's messages are copied once more. Neither was measured. Links between
nodes, and so requests through the Redis port, take no turns.
