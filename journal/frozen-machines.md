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

## A leader that has heard nobody

We first held three cases to be beyond any fix: a woken leader that nobody has replaced, and a write
that only a woken witness holds, with and without a restart. Until a message reaches it, a woken
machine's state is that of one which was never frozen, so it must act alike. That is true, but it need
not act at all. Its fast path has to wait for a round trip anyway, and its own replica is no distance
away. So that replica can get the request at the end of the trip instead of the beginning.

| Option | Result |
|---|---|
| A follower ends the term of a leader that has long been silent. | The leader of a bare majority is elected again, with the entries that it logged on waking. A follower that was merely cut off would depose a sound leader. Not built. |
| Answers carry dates, and the client disbelieves a reply that is behind them. | That mends reads. A write is already logged, and its repeat gets the stored reply. Not built. |
| The leader parks conflicts until a majority has answered, and logs corrections of the times to live that it gave. | Three rules on the path of writes, and two saves through its own gateway can still swap. Not built. |
| Timestamps on links, and the client holds a request back from its own replica until another has answered. | Nothing is ever logged by the old time, so nothing needs correcting. No message of a shard changes. `crates/model/src/freezes.rs` needs each of its parts. Kept. |

The simulator found two faults in the first version. A leader whose followers were all doubted never got
its own gateway's requests, since those answered no probe. They now answer with term zero. And a freeze
that was learnt of in small steps, from the heartbeats that had waited, let those old heartbeats confirm
the old date. Steps within a quarter of a second now count as one sleep.

Timestamps leave out the sender's own sleep. Otherwise a node that had caught up would seem to its peers
to have run ahead, and they would set each other forward without end.

## A restart after a long freeze

Since 0.6.0, a node that was frozen for over a second restarts, because it [may have been
reverted](bugs/O6-machine-reverted-with-its-memory.md). The rules above still guard shorter freezes, one
region, and all that a node does before it notices. Their tests turn the restart off.

## What cannot be closed

A machine learns of its freeze only from a clock that has run, and that it can compare with its own.

1. A read that it answers by itself involves no other machine. Asking one would make it an ordinary read.
2. Machines that are frozen together are just as they would be if no time had passed. If they are a
   majority, or the whole cluster, they must serve. Two regions of five could ask a third, but a request
   from one to a leader in the other would then take more than one round trip.
3. A peer that has restarted has only its wall clock to show. In a bare majority, nobody can tell which
   of the two wall clocks is the wrong one.

A cluster of one region with several nodes could ask a neighbour. That is not built, since a shard there
serves without any other node.

## One clock for each region

Going by a majority of the regions everywhere would have removed most of the fallbacks in
`node/dates.rs`. But two wrong nodes of six, in different regions, could then set the date whenever
their neighbours were down, and delete every key with a time to live. 0.1.0 promises otherwise, and
`wrong_clocks_that_start_first_do_not_set_the_date` shows it. That is far worse than the seed's 686
ms.

So the regions' clocks only confirm a date that a node has already. Drift is caught within half a
second, and a step is ignored as before. The price is one narrow case: while most nodes are silent,
wrong clocks that creep alike in a majority of the regions take the date along. No node could tell
that from monotonic clocks that are slow. [D1007](bugs/D1007-creeping-minority-takes-the-date-along.md)
bounds it by the drift that is assumed.

That alone did not pass the seed, which we ran on 063d21b with only this change. The serving side
now kept its date, but node 6 drifted by 0.9 s on the other side of the cut, where half of the nodes
were in three regions of seven, and the simulated gateway took its date. So half of the nodes
confirm a date too, and the seed passes. A node that hears neither still goes by its monotonic
clock, since it has nothing else that it can trust.

## The simulator's gateways

Seed 2174 with `--forgetful` once broke a deadline. The leader's machine was frozen, but its simulated
gateways ran on, and had their probes answered. Those answers released their requests, and gave the node
no timestamp. A real gateway is in its node's process, so neither can happen. Such gateways now hear
nothing from abroad during the freeze, and what they hear later sets their node's clock.
