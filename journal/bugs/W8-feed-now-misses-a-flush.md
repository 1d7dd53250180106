# W8: FEED NOW missed an acknowledged FLUSHDB ASYNC

## How it showed

`onetrip feed` exited 0 after such a flush, with only some of its 200,000 deletions.

## The cause

A flush is in the feed only as the deletions of its background work, and the fence did not wait for
those.

## The fix

`FEED NOW` waits until each shard's flush has deleted its keys.

## The test

`the_cursor_for_now_is_behind_all_of_an_acknowledged_flush`.

## The cost

`FEED NOW` waits during a flush, and answers `TRYAGAIN` while more than 10 s of it are left.
