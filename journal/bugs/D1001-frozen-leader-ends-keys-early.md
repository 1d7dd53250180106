# D1001: a frozen leader ended keys early, and showed expired ones

## How it showed

The simulator found both, and an outside test showed them on real nodes. A leader woke from a
freeze, acknowledged `EXPIRE key 15`, and deleted the key at once. A `GET` got a value that had
expired 10 s before.

## The cause

The gateway and the leader shared the stopped clock, so the request ran before any heartbeat had
been read.

## The fix

Links carry timestamps, which set a woken machine's clock forward, and a gateway holds a request
back from its own machine's leader until another machine has answered. [The
journal](../frozen-machines.md#a-leader-that-has-heard-nobody) has the other designs. It needs a
finalized upgrade.

## The test

`a_frozen_leader_that_nobody_replaces_runs_nothing_by_its_old_time`,
`a_frozen_leader_that_has_heard_nobody_yet_ends_no_time_to_live_early`, and the scenario
`frozen_leader_shows_no_expired_key`.

## The cost

That of [D1000](D1000-sleeping-leader-runs-an-overdue-write.md).
