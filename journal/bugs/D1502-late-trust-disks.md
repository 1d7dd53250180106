# D1502: `trust-disks` vouched for a later start of a node

## How it showed

An outside test of the server gave the command up at a paused node. Another node later came back on
an old disk, the waking node told it that its disk was current, and an acknowledged write was lost.

## The cause

The gateway passed `ONETRIP` commands on with no time of arrival, and whatever they wrote counted
its deadline from the moment at which the node got round to it. The question also went to whatever
ran under the node's name.

## The fix

The command has a deadline. Even within that, it is refused if a node's present start was first
heard more than a second after the command arrived. Once 0.5 is the active version, the question
names that start, and no other takes it. Before that, a node could still be paused between the check
and the send.

## The test

`trust_disks_vouches_for_no_later_start` and `an_overdue_change_of_the_map_is_refused`.

## The cost

One new message.
