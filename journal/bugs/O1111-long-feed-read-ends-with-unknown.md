# O1111: through a package, a long FEED READ ended with UNKNOWN

## How it showed

An outside test of the client packages blocked for 20 s on a quiet feed.

## The cause

The packages take 15 s of silence for a dead node, and each repeat began the wait anew.

## The fix

In a batch it blocks for 10 s at most, and then answers with no changes.

## The test

`a_feed_read_in_a_batch_ends_its_wait_early`.

## The cost

None.
