# H3220: contended pops across shards are answered seconds after their timeouts

This bug is open. It is a cost of [W2012](W2012-command-across-shards-overtakes-a-waiter.md).

## How it shows

A test of that fix found it. In our own run, 60 workers in three regions each waited 1 s for up to three
of five keys, beside 13 pushes a second and three clients that moved elements across shards. Between 35%
and 40% of the pops were answered over 2 s late, and 15% without the moves. With 0.4.0, none were.

## The cause

By our reading, an element waits for its waiter's transaction, which queues behind the others on those
keys. So the keys are seldom empty, and most new pops are deferred. Each of those may need three turns
at the keys where 0.4.0 needed one: its first try, a look, and a last try.

## What was tried

We skipped the look, or cut it short, once the pop's time was up. That still left 31% late, and lets
more pops take an element out of turn, so we dropped it.

## The test

`known-issues/slow/H3220-contended-pops-across-shards-answer-late.py` is expected to fail.
