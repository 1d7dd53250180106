# W8532: a waiter at a healthy node was taken for silent

## How it showed

Outside tests showed four ways. The leader's node was paused for 2 s. Or the waiter had to read its
token or its gate before it accepted an offer, and that read met a stopped shard, or was refused
beside costly reads. Each time a later LPOP got the job.

## The cause

Silence was inferred from clocks. An offer without an answer for 1.5 s counted as silence, and so
did the time in which the leader's own node had sent no pings. By reading we found a fifth way: a
waiter whose first try had run, but had no reply for 1.5 s, counted as absent.

## The fix

An offer has no timeout. A node is silent once six pings that were really sent have no answer.
Absence is counted only while the usher runs, and a pop whose first try takes 0.5 s tells the ushers
to expect it.

## The test

The tests in `crates/protocol/src/usher/tests.rs`. The simulator's judge excuses a waiter only if
the schedule has stopped that waiter's own node.

## The cost

A waiter that has a key in a stopped shard holds up the elements that its other keys owe it.
