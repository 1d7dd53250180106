# The new data path, measured

[data-path-baseline.md](data-path-baseline.md) has a102b47 on the same workload. The designs, and
what lost to them, are in [forwarding.md](forwarding.md), [tokens.md](tokens.md),
[pacing.md](pacing.md), [lossy-links.md](lossy-links.md) and
[cluster-clients.md](cluster-clients.md). This file has the results so far.

Every run has default settings, fsync on and tokens expiring, and none found a wrong answer.
Latencies are of players' writes, in ms over the floor. Five figures are for us-east, us-west, eu,
asia and sa. Costs are for one write with its token and its read, summed over all regions.

## One machine

`scripts/bench-in-ram RATE 15`, on 32 cores. The two versions ran in turn on the same machine, three
times each, and the old one had the new workload added. Each figure is of the worst region.

| | a102b47, 50,000/s | 56c09de | a102b47, 100,000/s | 56c09de | Target at 100,000/s |
|---|---|---|---|---|---|
| Requests refused | none | none | 870,000 to 1,230,000 | none | |
| p50 | 4.8 to 5.0 | 4.8 to 5.2 | 144 to 221 | 10 to 13 | |
| p99 over the run | 22 to 29 | 10 to 11 | 10,000 to 11,500 | 23 to 71 | |
| Server CPU, µs | 184 to 224 | 234 to 244 | 209 to 241 | 172 to 186 | 100 |
| Between regions, bytes | 4,800 | 3,660 | 4,640 | 3,640 | 3,800 |
| Disk, bytes | 7,800 to 8,000 | 6,200 to 6,500 | 8,500 to 8,900 | 6,800 to 8,100 | 7,000 |

**At half load a write costs a quarter more than it did.** That is the price of [the machinery that
we deleted](pacing.md#what-it-costs), which was fitted to five nodes on one machine.

100,000/s is near this machine's limit. In three shorter runs, p99 was 33, 352 and 513. Offered
150,000/s, it completed 85,000 to 101,000. At 100,000/s the two leading nodes' shard threads take 3
cores each and the others' under one, the network threads 6.5 in all, and the log and the store
about 2.5. The profile is flat: no function takes a tenth of the shard threads' time.

The renames and the restructuring between 63665e2 and 56c09de changed no speed. In three alternate
runs at 50,000/s, a write cost 239 to 264 µs before and 232 to 249 after, and p99 was 11 to 14
before and 10 to 12 after. At 100,000/s it cost 181 to 192 before, and 178 to 182 after.

## Five machines

`scripts/trial --rate 75000 --seconds 30`, on 8 cores each. In three runs, p50 was 5 to 11, p99 in
the median second 12 to 32, and p99 over the run 17 to 178. Nothing was refused. A write cost 142 to
151 µs, 3,650 bytes between regions and 6,300 of disk.

## Forty machines

`scripts/trial --rate 600000`, on 8 cores each, taken as they came.

| Run | Refused | p50 | p99 in the median second | µs a write |
|---|---|---|---|---|
| Five minutes, before threads kept to their cores and congested links were spared | 0.05% | 64, 24, 28, 27, 17 | 200, 87, 103, 100, 61 | 176 |
| Two minutes of the same on crowded hosts, while options were switched | 0.7% | 138, 45, 100, 62, 24 | 1,119, 287, 509, 324, 149 | 169 |
| The same machines at 450,000/s, for 40 s | none | 31, 18, 15, 22, 14 | 140, 76, 76, 107, 45 | 194 |
| **Five minutes at 56c09de**, on other machines | none | 38, 23, 22, 28, 15 | 143, 86, 96, 93, 61 | 168 |
| The same at 750,000/s, for 15 s | none | 71, 26, 36, 32, 18 | 242, 87, 149, 112, 68 | 141 |

In the five minutes at 56c09de no leader moved. Seen from outside, the median machine was 71% busy
and the busiest 90%. A write cost 3,770 bytes between regions and 8,320 of disk, with compaction.
The median node sent 8,000 to 14,000 packets a second, by region, where a node of five sends 4,200
to 6,400. In a later run at the same rate, a ping was 1 ms late at the median and 6 at p99, or 27
from the worst machine. We did not try more than 750,000/s.

**The targets of 12 and 30 ms are missed**, though five machines meet them at the same load for each
node. Redis replies come in order, and each connection carries requests for all shards. So the
slowest of a region's eight nodes sets the latency of all, and among forty some are always slow.
Here one node of us-east resent 33 packets a second where the others resent next to none, and hosts
took over a core from some others. A node of us-east is also the busiest, since it leads half of its
shards and serves 30% of the players. Its shards' threads waited for a core 40% as long as they ran.

| Other settings, on the same machines | us-east's p50 in the first 5 to 15 s | Its p99 in the median second | µs a write |
|---|---|---|---|
| The defaults, in four runs | 31, 31, 33, 35 | 109 to 162 | 155 to 157 |
| `io_threads = 3`, in two | 25, 27 | 104, 116 | 157 to 161 |

A third network thread may be worth 6 ms to the busiest region. We left the default alone, since p99
moved by less than the runs differ. What would help more is for a node whose links lose packets to
count as slow, which it does not yet.
