# S12: waiting replies and blocks took many times their charge

## How it showed

Eight read-only connections took a node with `memory_mb = 1024` to 2.3 GB, with scripts that return
arrays of nils.

## The cause

A reply that waited for an earlier one was held decoded, at 32 bytes an item, and charged by its
encoded size, one byte for a nil. A `MULTI` block was charged 4 bytes for a word that takes 32 or
more. Watched keys, the places in the queue and a suspended command's words were charged too little
or not at all, and a drained output buffer kept its memory.

## The fix

Replies stay encoded until their turn, and at most about 256 KiB of them are written out before the
budget is asked again. Everything else that is named above is charged by the memory that it takes.

## The test

`replies_that_wait_for_an_earlier_one_stay_small` and
`blocks_are_charged_for_the_memory_of_their_words`. In them the old server takes 501 and 442 MB of
its 256. The reproducer's node now peaks at 311 MB, against 255 MB in its control.

## The cost

A block of very many short words reaches the budget sooner, and its connection is then closed.

## The review

The reproducer passes, and so did floods of `SCRIPT EXISTS`, `ONETRIP STATUS` and failed logins
behind large requests. The review found S92 and S94.

One thing was left, and became S95. With `memory_mb = 256` and 16 shards, a read-only user's deep pipelines of reads
with replies of 1 to 4 MB took the node to about 290 MB.
