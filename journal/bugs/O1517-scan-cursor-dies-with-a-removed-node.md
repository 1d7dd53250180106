# O1517: a SCAN failed once the node that gave its cursor was removed

## How it showed

A test of the operator's tools removed that node in the middle of a scan. The scan went on if the
node was merely down.

## The cause

A shard is begun again only if a node that may know the cursor is silent, and a removed one is not
asked.

## The fix

A removed node counts as silent.

## The test

`a_scan_outlives_the_removal_of_the_node_that_began_it`.

## The cost

In a cluster that has removed a node, a cursor that is too old begins its shard again, where it got
an error.
