# Placing leaders by load and by health

Two problems, both seen on forty machines ([forty-machines.md](forty-machines.md)). One region led
every shard unless the operator set `leader_regions`. And a leader that lost half its cores went on
leading, so that 2.6% of all requests were refused. Both are now decided from what each node says of
itself in its heartbeats ([health.md](health.md)). [slow-machines.md](slow-machines.md) has later changes to the rules for
stops, for overflow and for handoffs.

## Spreading

`leader/placement/spreading.rs` deals shards over the free regions once a node of one of them is
busy. Busy is the greater of two shares: the time that its workers spend in turns, and its CPU time
as a part of that plus what its cores left idle. So the kernel's network work, other programs and
the host's theft all count, and no rate appears anywhere.

| Other option | Why not |
|---|---|
| Always spread | A trade waits for the slower of its shards' leaders, and at light load nothing is gained. |
| The machine's idle time alone | An idle node beside a compiler would spread its leaders. |
| Move one shard at a time to the least loaded node | Leaders decide alone and at once, so they would all pick the same node. A fixed deal needs no agreement. |

**A wrong guess:** that distance would gather the leaders again. us-east beats us-west by 2 ms on
the ordered path, which is less than an incumbent's benefit of the doubt, so they stayed spread for
ever. At light load it is now the turn of the best free region, with ties going to the first listed.

When a leading node dies, its shards' floors rise, which makes eu free. Under load all its shards go
there, because us-west's nodes already lead their share: each of the three regions' nodes then leads
half of its shards at most. An election takes eu 120 ms longer than us-west, which stood next and
won 3 of 12 such shards in the simulator. A longer start for eu cured that, but the simulator then
found two split votes in a row among seven regions with drifting clocks (seed 2522). One rule cures
both: a replica that has granted a pre-vote does not stand itself for two thirds of an election
timeout. Two that stand at the very same moment can still split (seed 2709), so the one of the later
region now withdraws.

## Slow nodes

`node/load.rs` compares three waits with the peers': for a core, for a sync, and on the node's
links. A worker's queue counts only in proportion to the time that it wanted a core and had none,
since a queue behind a long script would follow its shard to any node.

The first version added the three up, and called a node slow at twice the upper quartile of its
peers plus 15 ms. It passed the simulator. Then it ran as fifteen nodes on a machine that other work
had saturated (load average 65 on 32 cores): in 75 s it called seven different nodes slow, six of
them with no fault applied, and moved shards in about 20 of those seconds. That is the chase that it
must not start. So now:

- The three waits are judged apart, against three times the *highest* that the peers' upper quartile
  has lately been.
- A want of cores or network makes no node slow while one in eight is slow already.
- Shards go only to nodes with room, no further than they would if the node had died, and only if
  that costs less than the slowness does.
- A node must be behind at five samples in a row, and tells its peers at the first. Without that,
  leaders that were overloaded at the same moment each saw only stale figures of the others, and the
  simulator counted 48 moves where there should be none.

A node that stalls twice within a minute counts as slow too, so that it is not given its shards back
each time.

## On five real machines

Two runs at 75,000 writes/s on five 8-core machines found what neither the simulator nor one machine
had.

| What happened | Cause | Now |
|---|---|---|
| Under a bulk load, leaders took 25 s to spread, and some handoffs timed out into elections. | A leader moved only while its log did not lag, and gave its successor half a second. An overloaded log always lags. | A busy or slow leader that has waited a second hands over as long as the log moves, and waits while its successor makes progress. |
| us-west, which was full, called itself slow by 30 ms and gave 14 shards to us-east within a second. us-east was nearly as busy, and everything was refused. | Ordinary queueing passed for a fault, and a node measured that it was full only a second after the shards had come. | The margin is 75 ms on a full node. A node works out from its count of shards whether one more would take it past 70%, and shards leave over two seconds. |

`sim/tests/placement.rs` tells each of these as a story, and counts the moves.

## On ten real machines, and under a surge

| What happened | Cause | Now |
|---|---|---|
| After a leader's power cut, three stand-ins called themselves slow one after another, and each passed its shards to another node with a cold cache. On one machine, a surge moved all of us-east's shards to eu. | The queue came with the work, but the peers that had been given none looked well beside it. | A new shard, or a rise of 30% in what the gateway is asked for, excuses a node's queues while they last, for at most 30 s. A slow disk and a host's stops are never excused. Nor is a node that is taking its shards back after being slow. |
| A full node went on being given shards. | They had been a dead node's, and those must go somewhere. | Not once they have a leader, however slow. |
| On one machine, 50 ms syncs went unnoticed for 19 s, and the loss of half the cores' time for 14 s. | By our reading, the margin of 30 or 75 ms was added to three times the peers' lag, which was more than the fault. | A node is slow once it exceeds both, not their sum. Stops of the whole machine are judged apart from queues, with the smaller margin. |
| A node with half its cores took three shards back after 12 s, and relapsed. | It had no queue while it led nothing. | It stays slow while following alone fills it. |

A handoff pauses its shard for 200 to 300 ms, which shows in that second's p99 when there are 32
shards. We have not shortened it.

## A leader that overflows

In [the trial at full size](full-size-trial.md#what-went-wrong), sound leaders beside starved partners refused requests for minutes,
since only regions that cost no latency could take their shards.

| Option | Outcome |
|---|---|
| Pass shards on whenever a node is full and leads most of them | Not built. It would take one back as soon as it had room for it, and pass one on again. |
| Call such a node slow | Not built. It would lose all its shards within two seconds, and its region's gateways would go round it. |
| Say in the heartbeat that it overflows | Not built. 0.5.0 must read the heartbeat, and "full and strained" says enough. |
| **A full node that has lacked credit for 4 s counts its own region as unwell, and ranks the rest as usual** | Chosen. |

Its shards leave over eight seconds, until it keeps up. It then counts as full for a minute, and as strained until it has had room for
30 s. No shard returns to a node that is both, and from a far region they return over eight seconds. Nothing moves while a third of
the shards lack credit elsewhere, or a quarter of the peers are full and strained. The price is that a node which stays full keeps
fewer than its share until the peak ends, with the rest further from some players.

**The sign of starving had seldom been given.** A pool counted as short once demand was 1.5 times what it ran. But sessions hold
200 ms of work and leave the rest in the sockets, and a throttled leader showed 1.35 to 1.45 for ten seconds. The bound is now 1.2.
Our first version also remembered any surge for 10 s, so one hiccup of the others put the relief off by 14.

Ten processes shared six cores, but for us-west-1, which had one. Both nodes of us-east took 60 ms to sync. From second 5 or 6, 14 busy
loops shared us-west-1's core. These are single runs at 11,000 writes a second, and others took a quarter of the cores' time.

| Requests refused | 0 to 10 s | 10 to 20 s | 20 to 30 s | 30 to 40 s | What us-west-1 did |
|---|---|---|---|---|---|
| Before | 677 | 27,547 | 20,042 | 11,383 | It led eight shards for 22 s, stalled, lost them, and took them all back. |
| After | 0 | 27,473 | 3,310 | 0 | It got its eighth shard at second 12, and gave all to eu from 20 to 26, one or two a second. |

**Slow scripts do not set this off.** A leader that refused a quarter of a load of scripts stayed as it was. In the one run that we
traced, a leader whose workers were full of scripts never counted as short of credit.

## Going round a node that is rebuilt

A node that is catching up, or holds a shard that no node of its region yet serves, is no longer its region's owner. The heartbeats
already said both. It is spared only if it is one of four or more, since after a restart of a whole region the first node to catch up
would otherwise forward for all. Among twelve processes at 3,000 writes a second, an emptied node sent 0.4 MB to other regions
during its rebuild, where it had sent 5.3. Neither run refused anything, and 99.2% of the writes took the fast path in both. So we
know that it is gone round, but not what that gains at full size.
