# O162: a node that had made up for an old disk was refused for ever

## How it showed

A node ran on an old copy that only an absent peer could recognise, and caught up. That peer came
back, and the others heard its mark before they heard that the node's log had passed it. All of
them then dropped the node's messages until it was restarted.

## The cause

Since [O2](O2-disk-a-moment-old-loses-a-write.md), such a node ignores objections and keeps its
disk. But a peer that objects takes no more notes of that run, so it never changed its mind.

## The fix

The node answers an objection by reporting its present log sequence number as the one that it
started with, as a restart would.

## The test

`a_node_that_is_spared_is_not_refused_for_ever`.

## The cost

None.
