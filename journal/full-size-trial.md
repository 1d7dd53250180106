# The full size, second try

## The questions

[The first try](where-the-time-goes.md#the-full-size) completed 499,000 writes a second, and refused 47%.
Only many machines could say whether that was their number or the data.

1. With little data, for a minute: do 130 machines carry the peak over so many links? Loading takes half of our
   machines' time, so this came first.
2. With two billion keys: do they carry it for 15 minutes, with logins, a loss of power and a rebuild?

## The machines

Each region had 26 shared virtual machines of 6 cores and 24 GB of disk, and the disks set that number. There were 208
shards, TLS and a password. A node had 6,000 MB with its page cache, `memory_mb = 2400` and `log_mb = 512`, and tokens
lasted 300 s. 33 further machines of 4 cores made the load. The network is a tunnel in user space, with packets of up to
60,000 bytes. The hosts took a tenth of the mean machine's time, and from a few machines over half, though not always
from the same ones. Every figure is from a single run, and 0.5.0 was not run beside it.

## With little data

c6d60078, without link-time optimisation, carried 600,000 writes a second on 4.2 million players for 30 s. One generator
met 12,939 refusals, and the other 32 none. The median was about 90 ms over the floor and the p99 260, at 310 µs a write.
So half as many cores again for each node, and a quarter fewer nodes, were enough for the rate.

## With two billion keys

**The trial carried its rate and every answer was right, but it missed its target, which is to refuse nothing.**
The run was of dc007b85, with link-time optimisation and a fresh profile. c6d60078 loaded five sixths of the data.

| Phase | Limit, and how it is counted | Half had finished | 90% | All | Why the last were last |
|---|---|---|---|---|---|
| Start | 1.3 s: six round trips | | | 11 s | Not examined |
| Load | 190 s: each node takes in 58 GB at 300 MB/s | 1,300 s | 1,360 s | 1,380 s | The leaders herded, and one loader had a starved gateway. A restart of all nodes cost 100 s. |
| Warm, at a third of the rate | 45 s, as scheduled | 70 s | 70 s | 70 s | It ends by reading back. |
| Run | 900 s | 900 s | 900 s | 900 s | It ends by the clock. |
| Rebuild of an emptied node, under load | 57 s: 17 GB at 300 MB/s | | | 600 s | Compaction: another rebuilt node wrote 175 GB for 15. The last 33 s had no load. |
| Read back | 2 s, as before | 78 s | 83 s | 83 s | Not examined |
| Verify | 50 s: 58 GB a node, at 190 MB/s for each of six cores | | | 119 s | Not examined |

| A player's write, ms | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| The floor | 90 | 100 | 140 | 150 | 175 |
| p50 over the floor | 120 | 98 | 107 | 100 | 52 |
| p99 over the floor, in the median second | 1,264 | 879 | 1,146 | 1,147 | 829 |
| p99 over the floor, in the whole run | 3,138 | 5,741 | 3,923 | 4,921 | 5,838 |

- It completed 600,091 writes and 602,835 reads a second, with 2,300 logins, at 316 µs and 2,114 bytes between regions a write.
- 3.1 million of 1,084 million requests met a refusal, which is 0.29%. Of the 900 seconds, 365 had none.
- None of 1,106 million answers was wrong, nor the final state of 13.8 million players. All 400,005 sampled players were as
  they had been loaded. All 208 shards were alike on all their replicas, in 2,325 million cells. No node crashed.
- A leading node froze at second 200, and was killed and started at 230. That refused nothing, and the slowest write took
  1.6 s, where those of the seconds before took 1.0 to 1.4. Its disk lost no unsynced write, and no player was connected to it.
- The generators sent 1% of their requests over 5 ms late.

| The mean machine during the run | 50 leaders | 80 followers | 33 generators |
|---|---|---|---|
| Computing in user space | 26% | 17% | 11% |
| In the kernel | 28% | 26% | 28% |
| Idle while the disk works | 1.4% | 1.4% | |
| Taken by the host | 9% | 11% | 10% |
| Idle | 35% | 44% | 51% |
| Cores of the shards' threads | 1.26 | 0.68 | |
| Cores of compaction | 0.26 | 0.31 | |
| Cores of the tunnel and its helpers, which are the sending | 1.55 | 1.51 | 1.02 |
| Packets a second out | 17,300 | 16,200 | 24,500 |
| MB/s out, and written to the disk | 30, 54 | 16, 52 | 13 |
| Mean wait in a socket, for a worker, for the log, in a link and for a reply's turn, ms | 3.2, 2.0, 2.1, 3.2, 1.7 | 1.8, 0.4, 1.3, 1.2, 0.7 | |
| Mean wait behind the connection's earlier replies, ms | 181 | 170 | |
| Ping within the region: p50 and p99 over the least, ms | 3, 57 | 3, 47 | 2, 45 |

**The data cost almost nothing:** a write took 316 µs, against 310 with little data, though that build was slower. The
mean machine had a third to spare. But replies come in order, so the slowest of fifty leaders sets everybody's time.

## What went wrong

| Finding | How we knew |
|---|---|
| A leader that cannot keep up looks fit, since credits keep its own queue short. | One starved node led four shards as "fit and full" for three minutes, while the far regions waited 1 to 4 s for them and were refused. Two healthy nodes led all eight of their shards in the same state, beside idle partners in eu. |
| A node that has been slow takes all its shards back at once. | That one did so three times in five minutes, each time 10 to 20 s after it had given them away. |
| Leaders herd. | In the load, a full node gave all eight of its shards to one partner within 3 s, which was then full. There were 3,466 handoffs in 19 minutes, and 530 from the run on. |
| A node that has fallen behind the log needs room for new copies of all its shards beside the old. | Two starved nodes had 16 GB of old copies and 7 GB free. They had finished none of their copies after two to four minutes, and one had 4 GB left. |
| A rebuild needs half as much disk again as it keeps. | With 7 GB free, a node gave up its last two copies of 2 GB again and again. |

Since then, a leader that cannot keep up [gives shards to any region with room](placement.md#a-leader-that-overflows), gateways
[go round a node that is being rebuilt](placement.md#going-round-a-node-that-is-rebuilt), and copies [take turns by the room that is
left](quick-rebuilds.md#room-for-the-copies) and [need no compaction](quick-rebuilds.md#tables-in-place-of-write-buffers). None of that has
run at this size.

## What we did by hand

A trial that passes must need none of this.

- For the load, all five regions were allowed to lead. The run had automatic placement.
- Eight starved nodes got no players' connections, and nor did the two that were to fail. All held their shards.
- Two nodes that had fallen behind were moved to fresh machines before the run. They were still being rebuilt during it.
- At second 470 or so we freed 5 GB on the disks of the three nodes that were being rebuilt.
- At second 645 we cordoned three starved nodes. That did not end the refusals, since their partners were then full.
- We forgot `deploy/90-onetrip.conf` until five sixths of the data were loaded, so a connection could have only 4 MB under way.

A generator's report of 15 minutes takes 8 MB even when compressed.
