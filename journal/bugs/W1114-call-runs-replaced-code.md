# W1114: an FCALL ran code that had been replaced

## How it showed

An outside test of the server queued a call in MULTI before a FUNCTION LOAD. It also cut a region
off for 4 s with a call under way, which then ran after the new code.

## The cause

A call carries its library's text, and a change waited only for the 2 s in which a copy may start
calls.

## The fix

A queued call is looked up at EXEC. A copy is in use until its calls have their outcomes, and a
change is answered once every node says that it uses no earlier copy, or else after a timeout more.
A deadline of 2 s for calls would have failed them in every election.

A node knows nothing of its last run's calls, so after a restart it says that it uses an old copy
until those are past their deadlines. A node that has just created its cluster has had no such run.

At first that wait was 12.6 s, which is more than the timeout. Now a call's deadline is at most
8.7 s after its copy was asked for, and a later reply to a call that only reads is thrown away.

## The test

`a_queued_call_runs_the_code_that_its_exec_finds`,
`a_call_that_is_held_up_does_not_run_old_code_after_the_new`,
`a_call_that_is_held_up_for_longer_than_a_change_waits_is_refused` and
`a_change_outlasts_the_calls_of_a_nodes_last_run`.

## The cost

A change takes a round trip to the furthest node more. Just after a node's restart, in the first
16 s of its silence, and until the upgrade is finalized, it takes 9 s with the default timeout. A
call loses 1.3 to 3.3 s of its timeout. With a timeout under about 8 s, that wait still exceeds it.

A number of the libraries' version in each shard, which leaders hold calls against, would need
neither the wait nor the cut. It needs a new stored form, which backups and restores must carry.

## Beside 0.4.0

Its nodes look a queued call up before its EXEC, which may come at any time. So no wait covers their
calls, and we wait only for those of this release.
