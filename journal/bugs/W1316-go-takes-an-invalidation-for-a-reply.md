# W1316: the Go package took an invalidation for a reply

## How it showed

An outside test of the clients found it. With go-redis's cache, 30 of 48 reads were wrong.

## The cause

The package did not know RESP3's pushes, and opened sockets without the cache's knowledge.

## The fix

It refuses the cache's options, as Python does. CLIENT TRACKING always goes in a batch, where the
node refuses it, so no push can come.

## The test

`cache_is_refused` and `tracking_is_refused_as_a_first_command_too` in `clients/tests/cases.py`.

## The cost

A cache needs a plain client beside the package's.
