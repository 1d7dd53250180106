# O2011: a node was ready while all other regions' disks hung

## How it showed

A test of the core got 200 from `/readyz` while every request failed.

## The cause

Readiness counted the regions that were up, whether or not they could work.

## The fix

It counts only nodes that are not stalled.

## The test

`a_node_is_not_ready_while_the_disks_of_a_majority_hang`.

## The cost

None.
