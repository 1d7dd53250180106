# What grows with the number of nodes

## The problem

A reading of the code had listed what would break at 300 nodes, and three faults that spoiled `onetrip node add`. We
mended those that cost a node its room, and measured the rest on 175 machines. **We have only simulated 300.**

## A node that is added

| Fault | What we chose | What else we weighed |
|---|---|---|
| A shard's memory was the node's divided by the shards of a bootstrap node, and could only shrink. After growing from one node to four, a witness had a quarter of its room. | The node keeps totals, and divides them each tick by the larger of the shards that it holds and that the map gives it. So shares shrink before replicas come. The window of entries and the retained log now follow too. | Scaling the first shares both ways was shorter. But a share that had been raised to its least size would then have grown beyond the budget. |
| A ninth node got the end of each other node's run of shards, which all fell on 4 of its 16 workers. | A move picks the shard that crowds the receiver's workers least and relieves the giver's most. The map knows no node's count of workers, so it keeps a tally for ten usual counts. In growing to twelve nodes, each uses at least 12 of 16. | A table from shard to worker on each node would be exact. But every shard's sessions live in its worker too, and would have to move. |

## A change of the map

Each node passed a new map to every peer that it had last heard with the old one, though the maker had just sent it to
all. Now it waits one heartbeat for the peer's own word, and meanwhile sends only to the eight whose turn it is. No
message changed its form, and clusters of up to eight nodes send what they did.

| | 20 to 25 nodes | 40 to 50 | 80 |
|---|---|---|---|
| Copies for each node, on a simulated network of 20, 40 and 80 | 7.9 | 8.4 | 8.7 |
| MB that 25 and 50 processes sent beyond their idle traffic, before | 0.22 | 1.49 | |
| The same, after | 0.18 | 0.96 | |
| MB that they sent to start, before | 3.1 | 16.0 | |
| The same, after | 3.4 | 12.8 | |

The processes are single runs on eight cores that others also used, and a hundred did not start there within 50 s with
either build. The map itself grows with the cluster, so a node's bytes still grow with it.

## On real machines

| | 5 nodes | 40 | 175 |
|---|---|---|---|
| From the first process until every shard was whole, with TLS | 3.9 s | 3.9 s | 19 s |
| Until half of the machines were ready | 3.2 s | 3.2 s | 5.7 s |
| A node's open files | 230 | | 1,180 |
| A node's heartbeats and other control traffic | | 75 kB/s | 215 kB/s |
| For a new map to reach every node, under a bulk load | | | 0.27 s |
| `onetrip config set`, and `onetrip status`, under that load | | | 2.2 s, 0.4 s |

| Left as it was | Why |
|---|---|
| Handshakes | Starting took each node about 8 s of processor time, half of it on its network threads. Starved machines heard no heartbeats for a second or two meanwhile, and 695 of 30,450 dials timed out and were repeated. |
| Every node tells a starting peer all its marks | That is square for each node, and came to under 10 MB at 175. Marks are what exposes an old disk, so we did not thin them without a need. |
| No link's bound is under 2 MiB | Requests and entries use only the links within the region and about two to each other region. That is 43 of 174 links, whose bounds add up to about their share. But an idle node had 600 MB that no metric names, and a busy one 1 GB. We did not find out whose. |
| Packets of an idle node | It sent 3,200 a second, half of them bare acknowledgements. Each peer costs two heartbeats and two answers of its link. With the tunnel's work, that took a core of the four. |
| A gateway's room for a shard is divided by all shards | It is 270 kB among 280 shards. A loader's connection was held to half of that, whatever its shards, and so to four players in flight. It now waits only for the room of each shard, and a shard's owner gives its own clients half of what it keeps for all gateways. |

## Half of the nodes were slow

A node compared itself with the peers that were not slow. So each one that became slow lowered the bar for the next, and
with holds of up to 320 s, 91 of 175 were slow on an idle cluster.

| Option | Outcome |
|---|---|
| Allow only so many slow nodes | Not built. Places that came free would go to others for ever, and a really bad node might find none. |
| Compare with a higher quantile of all peers | Not built. A whole region that is slow would be missed. |
| **While a twelfth of the other regions' nodes lag, compare with all, and ask for 75 ms** | Chosen. |

In a model of a hundred busy nodes, of which a changing fifth lose 43% of their time, none now becomes slow in ten minutes. One
that stops for 150 ms at a time still does, and so does a whole region that falls behind.

## Leaders herded

With all five regions allowed to lead, 10 to 20 nodes of 130 led five to eight shards in a bulk load, and 70 led none. We
read three causes from the code, and each now has a test. We have not run the cure on real machines.

| Cause | Now |
|---|---|
| A slow node's shards went no further than to the most central region, even where the operator allows all. | `leader_regions` are never too far. |
| Only the region with the fewest lossy links was dealt shards, and busy machines all have some. | Only the worse half is avoided. |
| Stand-ins were dealt anew whenever any node turned slow, and a full one kept what it had. | A stand-in keeps a shard until it is slow or overworked, and the next is one that has room. |

## Three hundred simulated nodes

The nodes' own state machines ran on a simulated network with round trips of up to 160 ms, with eight shards for each node
of a region, and no replicas behind them. Computing takes no time there, so the bytes are what shows the growth.

| Nodes | 25 | 75 | 150 | 300 |
|---|---|---|---|---|
| Until all run, ms | 270 | 270 | 270 | 270 |
| What a node sends meanwhile, kB | 14 | 53 | 149 | 546 |
| Until all have a new map, ms | 80 | 80 | 80 | 80 |
| What a node sends in that second, kB | 25 | 80 | 170 | 370 |
| And in an idle second, kB | 14 | 44 | 90 | 185 |

Only the start grows faster than the cluster, since a starting peer is told all marks. **We have not loaded data into 300 nodes.**

Among 50 idle processes a node sent about 1,000 packets a second, of which eight go to each peer. We left that. Cluster time,
the lease on the users and the check for a reverted machine all go by heartbeats of the last 1.25 s, and answering a link half
as often would save an eighth.

## Starved leaders looked fit

At the peak rate nearly all refusals came from two leaders whose hosts took 25 to 50% of their time. Credit kept their queues
short, so the wait was in other nodes. When one did hand off, it looked well after 10 s and took all its shards back.

| Option | Outcome |
|---|---|
| Any leader that lacks credit while others do not is slow | Not built. A hot key would send its shard round for ever, and a lone leading node would be slow under any overload. |
| Take shards back one at a time | Not built. Each try costs refusals, and stolen time can be measured without one. |
| **It must also be stopped twice as much as its peers, and stays slow until a minute after that ends** | Chosen. It has unit tests, and has not run on real machines. |
