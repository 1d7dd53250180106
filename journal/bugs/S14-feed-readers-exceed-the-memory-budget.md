# S14: readers of the feed took many times the memory budget

## How it showed

Eight connections that sent `FEED READ cursor COUNT 1` took a node of 768 MB to 1.8 GB.

## The cause

A page read at least one whole entry of every shard from the disk, and held them all until it had
picked the few that fit.

## The fix

A page stops reading once it has its 4 MB. At most four reads are under way then. The other shards
wait for a later page, whose order of shards is random.

## The test

`a_page_does_not_load_a_large_entry_of_every_shard`, which tests the budget by itself. In the
reproducer, the node's peak fell to 238 MB.

## The cost

A page may hold fewer changes when much of the log is not changes.
