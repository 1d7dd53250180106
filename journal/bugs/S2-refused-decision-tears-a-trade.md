# S2: a refused decision tore another client's trade

## How it showed

A read-only user learned an attempt's id from a scan of the ledger, and sent an early decision under
it. Of 20 acknowledged trades, 12 were debited and never credited.

## The cause

The leader took any failed decision for the end of the attempt that it named, and released that
attempt's locks with no changes, even though its real decision was staged.

## The fix

Only the request that an attempt already has as its decision, or a copy of it, can end it. A user
can no longer scan the ledger, and a read-only one cannot send a decision
([S1](S1-read-only-user-writes.md)). A writer could still release any lock whose id it
learned, until the fix of [S230](S230-writer-releases-anothers-lock.md).

## The test

`another_decision_under_its_id_does_not_end_a_staged_attempt`, and
`a_read_only_user_cannot_decide_or_send_a_leaders_steps`.

## The cost

None.
