# S3: one staged decision from a client aborted each leader

## How it showed

A read-only user sent a `Step::Stage` of 100 bytes, and the node that led the shard ended.

## The cause

Only leaders make that step, so the leader expected to know the attempt of any that it ran.

## The fix

The step is not on the list of [S1](S1-read-only-user-writes.md), and the leader treats a decision
as staged only if it has staged it itself.

## The test

`a_staged_decision_that_the_leader_did_not_make_does_not_stop_it`, and
`a_read_only_user_cannot_decide_or_send_a_leaders_steps`.

## The cost

None.
