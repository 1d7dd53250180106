# O281: a clean stop during an election stranded a shard

## How it showed

With one region of three down, the other two nodes were restarted in turn, each as soon as the last
one's `/readyz` answered. Some of 16 shards then waited for `onetrip trust-disks`. With a region
down, `onetrip status --wait` never succeeds, so an operator has no better signal.

## The cause

A replica [resumes](O4-restart-beside-a-lost-minority.md) only if its voters are in no later term
than its last entry. While a node is away beside a lost minority, its shards lose their leaders, so
its return starts an election in each. A node that stopped in one of those had voted, and lacked the
winner's first entry. One that stopped just after its own start left no note at all.

## The fix

If the regions that stay are too few to elect a leader, a stopping node waits until its replicas are
sure, know a leader, and hold an entry of that leader's term. The rules for resuming are unchanged.

## The test

The scenario `clean_stop_waits_for_an_election_that_needs_it`, whose replica stays doubted without
the fix.

## The cost

Such a stop can take up to 2.5 s longer. An election that outlasts that, or begins in the stop's last
moments, still makes it count as a crash.
