# S807: readers of the feed held their pages while their cursors were checked

## How it showed

Two hundred read-only connections sent `FEED READ` with a cursor that was beyond the end of one
shard's log. A node with `memory_mb = 256` grew to 399 MB.

## The cause

Only eight readers gather at a time, which bounds the pages in memory
([S14](S14-feed-readers-exceed-the-memory-budget.md)). The check of
[D20](D20-cursor-beyond-the-log-skips-changes.md) came after a reader had given up its turn, and
could take 2 s with the other shards' changes in hand.

## The fix

A reader drops its page before that check, and reads it again afterwards.

## The test

`a_crowd_of_feed_readers_holds_no_pages_while_its_cursors_are_checked`.

## The cost

A page is read twice if the cursor is ahead of every replica of some shard that answers.

## The review

By reading, no change is skipped or repeated. The cursor goes back with the page that is dropped,
and it never moves in a shard in which it is ahead, so the next call checks it again.
