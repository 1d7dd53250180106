# Frozen machines, and regions of unequal size

## The problem

[D745](bugs/D745-a-frozen-machine-ends-times-to-live-early.md) had two cases left, each with a test
that was expected to fail. After a freeze of a minute, `EXPIRE pass 30` deleted the key at once if
its leader died before replicating it. And a frozen machine that woke into a bare majority kept its
old date for good. [Seed 29034602](simulator.md#monotonic-clocks-that-are-a-fifth-slow) showed a
third gap: service needs a majority of the regions, but the date needed a majority of the nodes.

## Noticing a freeze

| Option | Result |
|---|---|
| Take a peer's date whenever it is later. | It needs an exchange of heartbeats first. A peer whose monotonic clock is fast would drag the others along, so its wall clock must bear its date out. Kept, for links that stay down long after the waking. |
| Treat any heartbeat with a later date as a step. | No exchange is needed. But a peer that has missed the setting back of all clocks would take our date away with every heartbeat. Not built. |
| Compare monotonic clocks: the peer has counted a minute since our last heartbeat, and we have not. | It needs no wall clock and no exchange, and it reuses what follows a step. In the scenario, a read 30 ms after the waking is right. Kept. |

## The replay

| Option | Result |
|---|---|
| Witnesses list for how long they have held each record. If that is far less than the request's age, count its spans from later. | A witness may get its copy late, over a link that was cut, of a write that then completes. A suspended witness counts too little as well. Either would change the deadline of a completed write, with no freeze at all. Not built. |
| A witness refuses a request that is over 4 s old. | Such a write cannot complete by the fast path, so leaving it out is always right, and the replay needs no change. Kept. It holds only for commands that may give a span, which a witness parses only when they are old. |
| That alone. | The frozen machine is usually one of the tag's named witnesses, and takes its own request. So it publishes the dates that it may have used, and a replay that rests on it alone counts spans from the corrected date. |

At first witnesses refused every old request, to keep them from parsing any. That took writes off
the fast path for no reason in six scenarios and three tests, so we narrowed it.

## What cannot be closed

Until a message reaches it, a woken machine's state is exactly that of one which was never frozen,
so it must act alike. That leaves three cases, each within that instant and with a second fault.

1. It leads, and too few were up to elect another. It logs the write with the old deadline, as it
   must if writes are to take one round trip. The peer cannot refuse that entry for its date, nor
   can the leader take it back: the silent replica may have acknowledged it just before the freeze.
   A cluster of one node never hears anybody, and relies on its clock being set.
2. Its witness alone lists a write from about the time of the freeze. The write may have completed
   just before, or been made just after, and the witness's clocks read the same in both. We take it
   for the second, so in the first the key ends late. That deletes nothing.
3. It is that only witness and has restarted since, so that nobody remembers the freeze. The key
   ends early, since the record looks exactly like that of a completed write.

## One clock for each region

Going by a majority of the regions everywhere would have removed most of the fallbacks in
`node/dates.rs`. But two wrong nodes of six, in different regions, could then set the date whenever
their neighbours were down, and delete every key with a time to live. 0.1.0 promises otherwise, and
`wrong_clocks_that_start_first_do_not_set_the_date` shows it. That is far worse than the seed's 686
ms.

So the regions' clocks only confirm a date that a node has already. Drift is caught within half a
second, and a step is ignored as before. The price is one narrow case: while most nodes are silent,
wrong clocks that creep alike in a majority of the regions take the date along. No node could tell
that from monotonic clocks that are slow.

That alone did not pass the seed, which we ran on 063d21b with only this change. The serving side
now kept its date, but node 6 drifted by 0.9 s on the other side of the cut, where half of the nodes
were in three regions of seven, and the simulated gateway took its date. So half of the nodes
confirm a date too, and the seed passes. A node that hears neither still goes by its monotonic
clock, since it has nothing else that it can trust.
