# H271: a node that read no snapshots held up the repair of another

## How it showed

A review emptied two nodes of five, and paused one of them, or hung its disk, while it was being
filled. The other took 94 s to copy what the configured rate allows in 24 s.

## The cause

A node sent eight snapshots at a time, to whichever nodes. Streams that nobody reads are given up
only after a minute, and kept all eight places until then.

## The fix

Each receiving node has eight places of its own. The streams are not given up any sooner, since a
short pause must not undo minutes of copying.

## The test

`a_node_that_reads_no_snapshots_holds_up_none_to_another`.

## The cost

A node that fills several others holds eight chunks of 256 KiB for each. Together they are still
sent at `snapshot_mb_per_s`.
