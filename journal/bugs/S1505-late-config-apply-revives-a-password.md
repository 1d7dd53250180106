# S1505: a `config apply` that was given up brought back a revoked password

## How it showed

A test of the operator's tools paused a node just after the tool had connected, and changed the
admin's password elsewhere. When the node woke, the old password was valid again. The same test
showed that a late `config set` undid a later one that had changed nothing.

## The cause

`config apply` goes through the peer port, which kept no time of arrival, and names no version of
the map. A change to the present value made no new version, and so fenced nothing.

## The fix

A caller on the peer port waits for the node's welcome before it asks, so its deadline counts from
that welcome. The late `config set` is covered by [D1500](D1500-late-change-of-the-map.md).

## The test

`a_call_is_dated_by_the_answer_before_it`.

## The cost

None.
