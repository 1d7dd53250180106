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

## The test

`a_queued_call_runs_the_code_that_its_exec_finds` and
`a_call_that_is_held_up_does_not_run_old_code_after_the_new`.

## The cost

A change takes a round trip to the furthest node more. In the first 20 s of a node's silence, and
until the upgrade is finalized, it takes 12.6 s with the default timeout.

## What remains

A node that is restarted just before a change knows nothing of its last run's calls. One of those
that the network holds up could still run, within its deadline. Counting a node as silent for a
timeout after each restart would close that.
