# H8536: 15,000 waiters on one key slowed it to a few jobs a second

## How it showed

An outside test of limits measured 79 to 99 ms of the leader's processor for each job, against 7 ms
with the same waiters on 500 keys. One run had 16 elections.

## The cause

After each event the usher sorted all its guests, under a lock that the network's threads take.

## The fix

It keeps them in order, and looks only at the listed waiters and the 256 oldest guests.

## The test

`a_poll_looks_only_at_the_front_of_a_crowd`.

## The cost

None.
