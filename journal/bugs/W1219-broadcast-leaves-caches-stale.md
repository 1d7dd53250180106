# W1219: many BCAST connections left other caches stale

## How it showed

An outside stress test found it. Beside 2,000 of them, an invalidation had not come after 30 s, and
its connection was still open.

## The cause

The node looked at the time only between pages of changed keys, and one page took minutes.

## The fix

It looks every 2 ms, and lets its thread's connections run.

## The test

`a_page_whose_listeners_take_too_long_is_given_up_halfway`.

## The cost

Such a burst closes the node's tracking connections, as promised.
