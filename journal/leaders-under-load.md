# Moving leaders under load

## The question for real machines

Where do the seconds go after a late log, in a rolling restart, in a cut and beside a machine that
stops in bursts? The logs of [the earlier runs](failures-unnoticed.md) were not kept, and one
machine has neither TCP over distance nor the cores. Ten machines are the fewest that give each
node a neighbour. They also have to show that a real loss of power loses nothing.

## How we measured

Ten 8-core machines ran 32 shards, without link-time optimization. `scripts/trial` offered 150,000
writes a second, or 127,000 to 139,000 where the victim offered none. In every run some machine lost
10 to 47% of its time to other guests. **Each figure is from one run.** No answer was wrong.

The first build held late entries, sat out hiccups, had no quota, let slow nodes campaign and let a
stopping node use full ones. The second had the rest, and also other work on threads and admission.
So only the first build's figures belong to these changes alone.

| Slowest write | Aim | Before | First build | Second build |
|---|---|---|---|---|
| A leading node dies | 1.5 s | 1.36 to 2.1 s in the earlier runs | 1.22 s | 1.27 s |
| It returns after 10 s | 0.75 s | 0.75 to 0.92 s in the earlier runs | 0.40 s | 0.39 s |
| It dies with 200,000 unordered, and its log arrives late | 2.5 s | 7.9 s, 40,419 refused | 3.2 s | 1.7 s |
| It stops for 0.7 s of every 4, six times | | 2.1 s, 54 elections | 1.2 s, 8 elections | |
| Four nodes restart, 9 s apart | 0.75 s | 1.07 s | | **0.77 s** |
| A leading region is cut off for 35 s | settled in 5 s | 1.30 s, settled in 9 s | | 1.63 s, settled in 4 s |
| It returns | the same | 0.82 s, **26 s** | | 0.65 s, **25 s** |

Nothing else was refused. The cut counts only the other regions' clients. The late log counts the
writes sent from the death on, since an ordered write waits for the whole stall before it.

## The cascade on forty machines

We had suspected the return, or the excuses of a busy node. **The cause of the 8 s was a quota.** No
node could call itself slow while one in eight was, and five of the forty were, three of them
followers that led nothing. One recovered, and five samples later the swamped leader spoke up. On ten
machines the quota also let a node call itself well while it was stopped for 40% of the time.

The quota was to keep an overload from following shards round the cluster. The comparison with peers,
the excuse for a new shard and the check for room do that already, so we deleted it. More nodes can
now be slow at once, and we have not seen what that does on forty.

We had also blamed the node that took the four shards, but latency fell once it had them. The refusals
went on for 12 s more, which we put down to gateways that reopened slowly.

The logs showed three more moves to a worse place:

- **eu won elections because us-west was slow,** by 61 ms. That outweighed any distance, and cost
  0.8 s. Now only a swamped node gives up its turn. Only the simulator has shown the gain.
- **A slow node gave a shard back to a slower one.** The transferee's lag now counts like distance.
- **A stopping node in eu passed over a full us-east for sa,** which was the 1.07 s. Its shards now
  go where a dead node's would.

## The late log

We had thought that the logs were merely unequal. In fact the dead leader's entries kept arriving for
two seconds. Each ended a campaign or made a voter's log the longer one, so elections took up to 4 s,
and far regions won them. Now appends wait once a heartbeat is missing. We hold them and do not drop
them, so that a leader that was only late need send nothing again. That replaces the rule by which a
campaign waited for the last entries after a link had closed.

In the first build eu still won half the shards. By our reading, entries of the first 250 ms had
renewed the voters' leases, so they ignored us-west's pre-vote. With leases counted from the last
heartbeat, us-west won all eight. But eu's other node was slow in that run, and it is only one.

**What failed:** holding every append. A leader that has handed off may stop its heartbeats, so its
handoff entry was held, and the simulator saw elections. That entry now passes.

## Hiccups

A leader that stopped for 0.7 s was voted out, and had its shards back a second later, every time.
The nodes' own heartbeats are too far apart to vouch for it. Heartbeats from another thread would not
help when the whole process is short of memory. So followers now remember a silence that ended by
itself, and for 30 s sit out one that is half as long again. A death in that time is noticed up to a
second later. The first long silence still costs an election.

At first a silence of 0.4 s counted too, which put off the election after a real death in a test.

## What is left

- **A cut.** Shards went to stand-ins over 8 s, which dated from the narrow receive windows. The
  second build took 2 s. In the simulator a node then shed one shard too many, so **we settled on 4 s,
  which real machines have not run.** In the run of 2 s, eu's stand-in later turned slow, which
  disturbed four more seconds.
- **The heal.** The others' p99 is 50 to 100 ms higher while the region catches up, and rises again
  with the handoffs back.
- **Bursts.** A node of us-west that was stopped for 40 ms of every 100 was slow after 1.8 s, and had
  shed all eight shards 2 s later. Before, it shed five and got one back. Its neighbour's p99 was
  120 to 147 ms beforehand, and 120 to 133 in ten of the eleven seconds afterwards. us-east's and sa's
  rose by 20 to 40 ms. us-east had room. If it is full, a node that is less slow than eu is far
  still keeps its shards.

## Power cuts

Five more machines offered 100,000 writes a second to the first build. A cut killed the processes and
dropped their unsynced writes. At second 8 both leading regions lost power, node by node within 3 s,
and they were started at second 24. At second 48 all ten nodes lost it, and were started 2 s later.

**Nothing was lost.** All 15,310,134 replies and the final state of 719,520 players were right, and
`onetrip verify` found all 32 shards alike. No operator was needed. Writes resumed 3 s after the
start. With cold caches and every player's repeats, 833,000 requests were refused in the 20 s after
the second cut, and the slowest write took 23 s. After the first it took 18 s, and we did not find
out why: those regions' players had lost their connections, and turned to other regions.
