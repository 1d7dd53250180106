# D1003: suspended nodes that heard few clocks kept their old date

## How it showed

An outside test suspended the only two running nodes of five for 30 s. They stayed 30 s behind, and
the keys that they gave a time to live went early.

## The cause

A suspend looked like a step of the wall clock, so with few clocks to ask they counted on from
before it.

## The fix

A node is told of its sleep, and counts it in. It takes the result only if other clocks bear it out,
since the kernel measures a suspend by a hardware clock that may be wrong. It reads its clocks again
before it answers any heartbeat after a sleep.

## The test

`suspended_machines_that_hear_few_clocks_count_their_sleep` and
`a_suspend_that_is_overstated_expires_nothing_and_does_not_spread`.

## The cost

None.
