# S70: a writer's steps could leave a lock that no resolver would find

## How it showed

It was found by reading. Two locks under one id on different keys, or a release, a decision or a
forget that left a locked key out, locked that key for good.

## The cause

Each step replaced or removed the attempt's whole entry in the ledger, which is right only for the
steps of an honest coordinator.

## The fix

A step adds or strikes only the keys that it names. A decision no longer runs beneath its own
attempt's lock.

## The test

`no_forged_step_locks_a_key_for_good_or_spoils_a_backup`, and
`a_decision_does_not_run_beneath_its_own_attempts_lock`.

## The cost

A step merges its keys with the entry's. The stored form is the same.
