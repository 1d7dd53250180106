# S94: a read-only user's many connections took a node past its memory

## How it showed

In the review of S12, a read-only user left 32 kB of a request on each of 15,000 connections. A node
with `memory_mb = 256` grew to 550 MB.

## The cause

Each connection could hold 32 KiB outside the budget, however many there were.

## The fix

A connection that may not write has no more than an even share of the budget for free, and at least
4 KiB.

Their budget is at most an eighth of `memory_mb`, though no less than 32 MiB. The attack now takes
the node to 148 MB.

## The test

`many_connections_that_each_hold_little_are_bounded_too`.

## The cost

Beside thousands of others that may not write, a read-only connection that stays idle with more than
its free part is closed after 30 to 60 s.

On a node with under 512 MB, read-only users may leave fewer replies unread.
