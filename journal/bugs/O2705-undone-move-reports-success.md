# O2705: a move that a later one had undone reported success

## How it showed

A test of the operator's tools suspected it, and a test then showed it.

## The cause

`shard move` and `node add` waited until no shard was on its way to the node. That is also so once
the shard has been sent elsewhere.

## The fix

Both look at the last status, and fail if the node no longer has the shard or is being removed.

## The test

`a_move_that_a_later_one_has_undone_reports_no_success`. That of `node add` has no test.

## The cost

None.
