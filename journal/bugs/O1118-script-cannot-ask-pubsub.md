# O1118: the page of differences let a script call PUBSUB

## How it showed

An outside test of everyday use got a clear error for it.

## The cause

The page's list was incomplete.

## The fix

The page now lists it. Subscribers are no part of a shard's state, so a replay of the script could
not get the same count.

## The test

None, since only the page has changed.

## The cost

None.
