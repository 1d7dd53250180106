# H24: a full store refused requests after a handoff

## How it showed

On five machines, with memory at half the data, 1.2 million requests were refused after 740 s. [The
run](../big-data.md) has the details. Slow leaders handed off to ones with colder caches.

We imitated that in the simulator: a shard's cache takes 100 s to fill, and each cold shard adds
50 ms to its node's queues. Four cold shards on one node led to 171 handoffs in ten minutes, and
they had not ended by then.

## The cause

A new shard excuses a node's queues for 30 s, and not at all if the node was slow a moment ago. A
cache can take minutes to fill. So a node with cold shards called itself slow, and made another's
cache cold. When it took them back on trial, they were cold again, and it failed for that alone.
Waiting longer between trials did not end that, since the next node went the same way.

## The fix

Each sample says what share of the leaders' requests waited for a read of the disk. From a twentieth
on, that explains a busy node's queues for as long as it lasts, so the shards stay until they are
warm. In the imitation nothing moves any more. We have not repeated the run on five machines.

## The test

`a_shard_whose_cache_is_cold_stays_until_it_is_warm`.

## The cost

A busy node whose active data never fits in memory keeps its shards even if it really lacks cores.
It still hands them over for slow syncs, for a slow network, or if its host stops it.

## What is left

The silence that began the run's first handoff is unexplained. Likely successors now [keep a
cache](../warm-leaders.md), which `a_new_leader_starts_warm_after_a_handoff_a_death_and_a_return`
checks. A leader is still slow when every cache is empty, which the known issues list.

## The review

A busy node with a cold cache kept its shards for good behind a slow network, which no read of the
disk explains. Now the excuse ends 30 s after its links come to lag more than its cores do
(`a_cold_cache_does_not_excuse_a_slow_network`).
