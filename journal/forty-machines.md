# 600,000 writes a second on forty machines

Up to eight machines of 8 cores and 32 GB in each of five regions, 128 shards,
`leader_regions = "us-east,us-west"`. We did this twice, with two builds.
[earlier-results.md](earlier-results.md) has the figures, and
[forty-machines/](forty-machines) each second of the later runs. All are single runs,
in ms over the floor, and ranges are over the regions. Every machine also pinged each region 50
times a second, which the kernel answers with no help from us.

**The rate is carried; the latency is not.**

| Five minutes | a second | refused | p50 | p99 | p99 in a usual second | ping: p50, p99 |
|---|---|---|---|---|---|---|
| Before 96ab81c, `io_pace_us = 2000` | 594,869 | 0.9% | 38 to 82 | seconds | 250 to 500 with the floor | 8, 29 |
| At 2033bf2 | 599,773 | 0.05% | 15 to 23 | 92 to 170 | 71 to 105 | 1, 14 |

The second had `link_rest_us = 3000`, `batch_delay_us = 10000` and `io_threads = 4`. **We chose its
machines**: 37 out of 49, dropping those that were slow, lost most to their hosts, or had a network
that fell behind. The regions had 8, 8, 8, 7 and 6, of which 7, 5, 6, 6 and 3 took clients. Each of
those ran its clients' part of the generator, with `--connections 1000`.

## Why it misses

**The network takes few packets.** It is a tunnel in software, which costs each machine up to 2
cores. It carried 300 MB/s in large packets, but at 45,000 small ones a second a ping waits 10 ms at
the median, and at 55,000 some wait a second. Each gateway writes to every node and every node
answers it, so the packets follow the number of machines and not the load. Gathering them costs the
median 7 to 10 ms even at 30,000/s.

**The leaders' machines are full.** One that also takes clients has 5.2 to 6.2 cores busy: 3 to 3.5
are ours, 0.6 the generator's, and the rest mostly the tunnel's. Its host [allows a little under
8](big-data.md#remedies), and takes up to 2 more when it is busy itself. Every write needs one of
sixteen leaders, and in nearly every second one of them is short:

| A leader's cores, busy or stolen | 4 | 5 | 5.5 | 6 | 6.5 | 7 |
|---|---|---|---|---|---|---|
| Longest wait for a shard's thread in such a second: median | 2 | 3 | 5 | 9 | 17 | 51 |
| 95th percentile | 9 | 10 | 22 | 53 | 137 | 250 |

Those are seconds in which the store was writing much; the others look the same at the same number
of cores. A gateway suffers alike: in one run us-east's clients were 11 over on its quickest machine
and 50 on its slowest.

**Less load does not reach the target either**, with the same settings and for 20 s each. No rate
had every median within 10 ms; 150,000/s came within 11.5.

| writes/s | p50 | p99 | ping, p99 |
|---|---|---|---|
| 300,000 | 12 to 15 | 41 to 71 | 22 |
| 150,000 | 9.5 to 11.5 | 28 to 39 | 16 |
| the same, `link_rest_us = 1000` | 19 to 28 | 55 to 67 | 37 |
| 75,000 | 8 to 12 | 24 to 46 | 20 |
| 30,000 | 7 to 10.5 | 22 to 44 | 18 |

## What we tried

Runs of 12 to 30 s at 600,000/s. The hosts' other tenants changed from run to run, so only large
differences mean anything. A p99 of *refused* means that over 1% were, in some region.

| | machines, gateways | p50 | p99 | ping | refused |
|---|---|---|---|---|---|
| `io_pace_us = 1000` | 40, 40 | 115 to 256 | refused | 22, 756 | 2,509,705 |
| 3000, just after a restart | 40, 40 | 52 to 74 | 194 to 287 | 7, 36 | 75,045 |
| 1400, the same | 40, 25 | 37 to 78 | 279 to 537 | 5, 43 | 116,731 |
| **Short slots and `link_rest_us = 2000`** | 40, 25 | 15 to 37 | 104 to 310 | 2, 28 | 11,471 |
| 3000, `store_mb_per_s = 100`; one leader's tunnel fell a second behind | 40, 33 | 21 to 44 | refused | 3, 250 | 284,460 |
| 2000, fewer and better machines, links with slack written less often | 34, 32 | 23 to 34 | 83 to 170 | 3, 23 | 485 |
| the same with `io_threads = 4` | 34, 32 | 19 to 27 | refused | 5, 53 | 30,242 |
| No rest, default threads | 34, 32 | 23 to 30 | refused | 10, 289 | 125,006 |
| **3000, `io_threads = 4`, no clients on the weakest** | 37, 27 | 17 to 26 | 82 to 134 | 2, 17 | 1,428 |
| 4000, slots twice as long or more; 131 µs a write against 140 | 37, 27 | 18 to 32 | 57 to 139 | 1, 18 | 72 |

**A link rests, instead of its thread.** We used to spare the network with long slots. But a thread
that sleeps does not read either, so a request waited for four slots; and slots stretch up to
eightfold on a busy machine, which made 3 ms into far more. Now threads keep short slots and each
link pauses after a write. (The two runs before it also had cold caches, which flatters the gain.)

**Generators on machines of their own cost more than they save.** We tried it on five servers, each
with the load of one of the forty. In us-east it took 0.7 of a core off the server and added 24,000
packets a second each way, which is half of what its tunnel can do. So they stayed on the servers,
and count against their 64 cores.

We did not vary the number of shards or `leader_regions`: no third region lies within every floor.

## Faults at that load

- **A 3 s log stall** left p99 no worse while it lasted, with 1.9 million writes unordered. In a
  first run p99 was 2 to 4 s in those seconds, because of 4 of the 27 gateways. That was our rule:
  it dropped packets by source port alone, which other connections shared, and even two pairs' pings
  stopped for the 3 s. It now names the far address and port too. The older build's stall used the
  wide rule, and had such a tail in two regions.
- **The guild bank** made no difference to the other players that we could see.
- **A leader's power cut** is the weak one. `ONCE` on every write already takes the medians to 25 to
  50 over. After the cut eight leaders have nine shards for four threads, and then also feed the
  node that catches up. Waits for their threads reached 0.9 s, so 5% of reads were refused, and
  2,158 writes were refused for the 30 s that the generator repeats one. These machines have no room
  for a failure at this rate.

## From the first time

Runs of 20 s, on forty machines with forty gateways.

| | p50 | p99 | refused | Verdict |
|---|---|---|---|---|
| `io_pace_us = 4000`, cubic | 41 to 52 | 182 to 413 | 19,456 | The best of those. |
| 2500, BBR | 48 to 78 | 605 to 1,426 | 125,513 | Worse: it keeps sending into a full tunnel. |
| 600, spaced by the rate of link writes; four machines replaced | 36 to 65 | 242 to 834 | 166,982 | Spacing kept, for real networks. Its limit (30,000 then, now 50,000) is too high for this one. |
| 1200; the log on four connections; leaders on all threads | 35 to 60 | 224 to 1,208 | 110,510 | Kept; see below. |

**One connection can't carry the log over a lossy path.** Two leaders fell further behind every
second, to 330,000 unordered writes. `ss` showed 5 to 7 MB unsent on each log connection, a window
of about 30 packets, and hundreds of packets sent again. The fast path hid it from players, but
guild writes took seconds. With four connections to each peer the same two peaked at 138,000 and
47,000. In the five-minute run, on other machines, no leader fell behind.

**Half of a leader's threads led nothing.** Two pinned regions took shards in turn, and so did four
threads.

**A dead node's load fell on one other.** Every region dealt its shards out alike, so when a leader
lost power, its opposite number took all eight of its shards and could not carry them. Replies come
in order, so a sixteenth of the shards slowed everyone. Each region was then made to deal
differently, so that they fell on eight machines. That has since been cut to two, [for fewer
links](forwarding.md):

| A leader's power cut for 15 s, writes under `ONCE` | done a second | us-east's median, 5 s after | 30 s after |
|---|---|---|---|
| dealt alike | 531,055 | 1,447 | 3,416 |
| dealt differently | 588,637 | 272 | 342 |

The price is more links that carry a log: up to 32 peers instead of 4.

## Not built

- **Send bodies across the ocean once.** An entry could point at the record that a witness already
  holds, which we estimate would take 40% off a leader's traffic. But from the leader's own region
  the record and the entry race each other to the same follower on different connections, and every
  lost race would stall the log for a round trip.
- **Fewer links.** Each gateway writes to 39 nodes, so packets are small. Relaying through the
  shard's owner in the gateway's own region would leave 4 long links and 7 short ones, for two more
  hops. This is what we would try next. Sending a node's answers and its own requests on one
  connection would halve the packets with no more hops.
