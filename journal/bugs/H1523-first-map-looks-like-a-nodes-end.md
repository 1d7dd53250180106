# H1523: a node that had just got its first map was taken for ended

## How it showed

The reproducer of [H1704](H1704-clean-stops-leave-a-majority-waiting.md) still failed on a quick
machine. It cuts a region off within a second of the cluster's creation, and that region was fenced
after 0.7 s.

## The cause

A node dials its links again once it knows its cluster. Its peers took the close of the old link for
the end of its process.

## The fix

The close of a link that was made without a cluster tells nothing, since its node had no replica
then.

## The test

`only_a_node_that_had_a_cluster_is_said_to_hang_up`.

## The cost

None.
