# D1000: a leader that had slept ran an overdue write over a later one

## How it showed

A review of the deadlines knew of it, and an outside test showed it on real nodes. The leader was
suspended or frozen while a save was on its way, and nobody replaced it. It acknowledged a newer
save, and then ran the old one.

## The cause

The term's clock was `Instant`, which counts neither a suspend nor a freeze.

## The fix

`Uptime` counts suspends. Links carry timestamps, which set a woken machine's clock forward, and a
gateway holds a request back from its own machine's leader until another machine has answered. [The
journal](../frozen-machines.md#a-leader-that-has-heard-nobody) has the other designs. It needs a
finalized upgrade.

A freeze that is shorter than a round trip cannot be noticed, so deadlines have a margin of a
fortieth of the timeout (`brief_freeze_lets_no_overdue_write_run`). Witnesses refuse old requests
from the leader's region, in case it dies on waking
(`frozen_leaders_write_is_not_replayed_by_its_old_date`).

## The test

The scenarios `frozen_leader_runs_no_overdue_write` and
`frozen_leader_waits_to_hear_another_machine`, with the breaks `FreezeGoesUnnoticed` and
`OwnLeaderRunsAtOnce`. The simulator no longer excuses frozen leaders, freezes a machine in ordinary
schedules too, and judges deadlines under drift.

## The cost

The fast path takes no longer. The ordered path from the leader's own region takes one more trip to
the nearest region. Such a gateway sends a probe in each round that has writes, and a link carries
up to 100 timestamps a second.

Commands across shards from the leaders' region take that trip too. With three regions and all
leaders on one node, an uncontended `MSET` or `MGET` through that node went from 80 ms to 145 ms.
