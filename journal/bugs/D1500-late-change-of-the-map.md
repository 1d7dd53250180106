# D1500: an operator's change that was given up ran when its node woke

## How it showed

An outside test of the server paused a node, sent it a cordon, a `node add`, a `node remove` or
`upgrade --finalize`, and gave the command up. Each ran when the node woke, and undid a later change
or barred the way back.

## The cause

The gateway passed `ONETRIP` commands on with no time of arrival, and whatever they wrote counted
its deadline from the moment at which the node got round to it.

## The fix

The driver takes no write without a `Sent`, the earliest time at which it may have been asked for.
`Admin::call` gets the command's own, and hands it to every change of the map. Effects that are no
writes ask `check_deadline`. Finalizing has two steps, and answers `UNKNOWN` if only the second is
overdue.

`ONETRIP BOOTSTRAP` has no such deadline. It acts only while every node is empty, so it can undo
nothing, and its confirmation names one start of a node.

## The test

`an_overdue_change_of_the_map_is_refused`.

## The cost

All the steps of one command share one `request_timeout_ms`, where each had its own.
