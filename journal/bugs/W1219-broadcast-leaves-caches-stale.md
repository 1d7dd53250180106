# W1219: many BCAST connections left other caches stale

## How it showed

An outside stress test found it. Beside 2,000 of them, an invalidation had not come after 30 s, and
its connection was still open.

## The cause

The node looked at the time only between pages of changed keys, and one page took minutes.

## The fix

It looks every 2 ms, and lets its thread's connections run.

## The test

Only the reproducer, which needs 2,000 connections and 300,000 writes.

## The cost

Such a burst closes the node's tracking connections, as promised.
