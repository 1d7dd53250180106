# Slow machines, and leaders that keep moving

## The problem

Replies come in order, so the slowest leader, gateway or owner sets everybody's time. With three of fifteen nodes stopped for
40 ms in every 100, p99 rose from 58 to 123 ms over the floor to 409 to 854, with about 250 handoffs of 256 shards. A calm run
had about 100. `onetrip-lab experiment slow-machines` is that run, and each handoff now logs its cause.

## Why the slowest were slow, and why shards moved

| Where | Finding | How we knew |
|---|---|---|
| One machine | A stopped node stayed ready. Its clients sat out one stop on the way in, one at a witness and one on the way out. | `/readyz` never looked at slowness. |
| | The second three slow nodes were never noticed. Three slow nodes made the cluster count as noisy for two minutes, which raised every margin to 75 ms. | They logged no change of health. |
| | A slow leader's shards left and returned, for nothing: see below. | 4 handoffs for `slow` and 4 for `return`, of 24 shards. |
| | In the calm run, one node spread its shards 15 s after the other two, at the next burst. | 4 handoffs for `spread`. The counts with 256 shards, 86 and 172, are multiples of one node's 43. |
| Forty machines | One or two saturated leaders at a time kept 23 to 36 shards short of credit, while three regions were 35 to 45% idle. | They had 9 to 13% idle. The rule for overflow seldom began, by our reading because a quarter of the peers were full too. |
| | When it did begin, it overshot. One node went from 24 shards to none, since its backlog kept it short. | Its log. |
| | Another overflowed for 34 s and handed nothing off. Its log lagged by seconds, and it waited for that to end and for the one best transferee. | Its log and its backlog of 380,000 writes. We did not find out which of the two held it. |
| | Most handoffs followed no change of health at all. A node with 46% idle gave all 16 shards to two partners. Others gave 8 away and had them back within 2 s. | Starved machines resent up to 2.4% of their packets. We infer that their links counted as lossy or down. That build logged no causes. |
| | In a lull, far stand-ins passed their shards on to a near node, which began the next peak with 32 of 32. | Its count of leaders. |

## A stopped leader costs no more than a stopped witness

A leading region is a named witness of every home, and the next witness is 25 to 70 ms further away. A write waits for its
leader and its witnesses side by side. So it sits out one stop of that node whether the node leads or not, and a handoff gains
nothing while the node keeps up. What does add up is the node's work as gateway and owner, and any neighbour can do that.

| Option | Outcome |
|---|---|
| Make a slow node unready, and keep the rest | Not built. It keeps the useless handoffs, and the rule for noisy clusters that was there to limit them. |
| One verdict, made more sensitive | Not built. A slow node's hold doubles with each relapse, so on shared machines nearly all would end up slow. |
| **Two verdicts.** Short stops move the clients, and only queues, long stops or a lack of room move leaders. | Chosen. It needs no new field in the heartbeat: such a node is fit, and says by how much it is late. |
| Let the neighbours' load decide how many nodes are gone round | Not built. Going round a node raises that load, so it would swing. The bound is one in four. |

A node is unready only once a fit neighbour has answered a heartbeat that told of its lag. So two that slow down at the same
moment cannot each leave the clients to the other.

## Room

| Before | Now |
|---|---|
| A starved leader gave all its shards away within half a second, which filled its partners. | That rule is gone. It overflows like any other. |
| A leader overflowed after 4 s without credit, unless many were full, and until its backlog was gone. | After 2 s with a real queue, or after 16 s at over 87% or in a general overload. It works out once how many shards fit, and gives up at most half. |
| It waited for its log and for the best transferee. | It takes the best that can take over soon. |
| A node that had been slow took everything back within 4 s. | It takes 30 s, and only what it has room for. |
| A stand-in passed a shard on as soon as a nearer node had room. | That room must last a minute. No busy node is given others' shards beyond three quarters of its own, and a starved one gets none. |
| A second of slow syncs sent all of a busy node's shards away. | That takes five. |
| Loss moved leaders for ten minutes, and a gap of 1.25 s in a link's heartbeats for 2 s. | Loss does not count while either end is full or lags. One gap of under 2.5 s is forgiven in each 10 s. |
| Each node spread its shards when it first passed a third of its capacity. | Once any node is busy, all leaders that are over an eighth do. |

**The price.** A leader outside the free regions adds up to 80 ms for some region, and with ordered replies one such shard shows
in that region's p99. A cluster that stays over 87% now pays that, where it used to queue. A full node's truly lossy link is named
but not avoided. The neighbours of a node that is gone round get a third more clients, or twice as many in a region of two.

## What a handoff costs

The old leader kept the requests that reached it until it heard from the transferee. It now sends them right behind the handoff
entry, and the transferee keeps those that come early. These are the slowest writes in the simulator, in ms over the floor.

| From us-east to us-west | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| Before | 130 | 140 | 90 | 140 | 80 |
| Now | 61 | 71 | 21 | 71 | 11 |
| The limit, which is the detour through the old leader | 0 | 0 | 10 | 10 | 5 |

The rest is the ordered path, since the fast path is closed until the transferee's barrier is committed. To open it at once, the
transferee would need the conflicts, moving homes, former witnesses and lock changes of the entries that it inherits. We left
that, since each is a rule of safety. Waiting only for the handoff entry would leave 50 ms, by arithmetic.

## Measured

**One machine.** Fifteen nodes with 24 shards took 1,500 writes a second on ten cores, of which other work took a quarter. So
these runs are far from the experiment's own rate, and their calm p99 is high. Old and new ran alternately, before the last
changes to the thresholds. The figures are of the worst region in each run, in ms.

| | Before | After |
|---|---|---|
| Calm: p99 over the floor | 157, 154, 102 | 161, 164, 138 |
| Slow: p99 over the floor | 256, 365, 211 | 155, 168, 170 |
| Slow: p99 over the calm run's, where the aim is 50 | 152, 211, 109 | 31, **60**, 32 |
| Slow: handoffs | 10, 0, 0 | 0, 0, 0 |

Two of the old runs moved nothing and still missed. So the gain comes from moving the clients, and not from the handoffs that are
saved. Two earlier runs of the new rules added 14 and 146 ms. In the second, even the calm p99 was 373.

**The simulator,** with 24 shards for four minutes. Every node loses up to 15% of its time, and now and then half a second. Three
lose 30 to 50%, and which three changes each minute. These counts too are from before the last changes.

| | Before | After |
|---|---|---|
| Moves while there is room to spare | 6 | 0 |
| Moves near the peak, by minute | 7, 6, 14, 5 | 6, 8, 8, 8 |
| The most that one shard moved in a minute | 4 | 1 |

**Forty machines** took 600,000 writes a second, in one run of each build on the same machines. The new build also had changes
to credits and to the gateway, so the gain is not of these rules alone.

| Worst region | Before | After | After, with clients that follow the slot map |
|---|---|---|---|
| p50 and p99 over the floor, ms | 424, 4,048 | 138, 455 | 65, 198 |
| Requests refused | 546,175 | 0 | 0 |
| Handoffs, of which about 125 are the first spreading | 450 | 375 | 188 |

**That build still moved too much,** and its logs said why. No forty machines have run the three corrections.

- It overflowed from 80% on, and at any lack of credit. Leaders whose requests waited 5 ms went to far regions, which cost 70 ms,
  and some returned a minute later. So the bound is 87%, and below it there must be a queue of 50 ms.
- Three nodes had slow syncs for 2 to 4 s, when their stores flushed, and each sent all its shards away. That overloaded a partner.
- A stand-in that was itself on trial gave shards back five in a second. That now takes at least 8 s for all.

## What stands in the way

- **Processor time in the busiest region.** One node of us-east had 15 to 20% idle while it led nothing, as gateway, owner and
  witness for a third of the players. Placement has nothing more to give there.
- **A starved node is still a named witness.** Its shards' writes sit out one stop, or take the ordered path. Only moving its
  replicas would end that.
- **A bulk load always saturates some leader,** and that one gives shards to far regions for a minute.
- **A link that is down for longer still moves leaders without regard to room.** Overflow then has to put that right.
- **A short burst still spreads the leaders, and they gather again seconds later.** Keeping them spread for two minutes would
  delete two rules. We did not try it, since tests with real processes may wait for them to gather.
