# Earlier results

*This was the page of results until it grew too long. Its rows are from many commits, most of them
before the data path was redesigned. [docs/results.md](../docs/results.md) has the current figures.*

What the [experiments](../docs/benchmarks.md) measured, misses included. A command such as `stall`
stands for `onetrip-lab experiment stall`. Unless a row says otherwise, the load is the reference
workload at 50,000 writes/s through the Redis gateway, with fsync on. Five figures are milliseconds
from us-east, us-west, eu, asia and sa, whose floors are **90, 100, 140, 150 and 175**.

**No run found a wrong answer, or a lost or doubled write.** Four runs of earlier commits, one of
`leader-death`, and four of `scaling`, were cut off by our own time limit before their final state
had been read back.

Five nodes, the delay proxies and the generator all ran on one 32-core virtual machine with one
disk. Every figure is a single run, and varies with the host's other tenants. That disk takes [a
burst of 17 GB and then 380 MB/s](disk-stalls.md#the-disks-own-limit), which 50,000
writes/s just fit, so a run that follows others closely can have a tail. Unless a row names a
machine, it ran nothing else:

- **shared**: other jobs were using it too.
- **fresh**: a new one, whose host took away up to 0.8 of a core.
- **slower**: another kind, with slower cores and disk. Its host took up to a core, and at times
  several.

Rows marked *early* are of commits just before 7d64a0e, with the same placing of threads but other
slots or no link-time optimisation.

## One round trip

| Target | Measured | | Command | Machine |
|---|---|---|---|---|
| About 100 ms when every link is 100; about 200 with Raft | 103.6; 202.4 | met | `round-trips` | shared, 842d1e6 |
| Each path's median within 5 ms of its model, at 10,000/s | raft 94.1, 164.6, 184.7, 244.7, 209.5<br>textbook 94.2, 143.2, 184.8, 223.0, 203.3<br>direct 93.6, 154.0, 154.0, 164.0, 183.9<br>best 93.4, 103.3, 143.5, 153.7, 178.4 | met | `paths --seconds 60` | shared, f833036 |
| 1,000 pipelined INCRs in order, well under a second | 120, 163, 156, 168, 188 | met | `pipeline` | shared, 842d1e6 |
| Beside etcd: plain writes, 500/s | p50 91.3, 101.3, 141.4, 151.4, 176.5; p99 1 ms more<br>etcd 92.0, 162.6, 182.8, 242.6, 207.7 | | `compare` | shared, 1e9b1c9 |

## The floor

| Target | Measured | | Command | At |
|---|---|---|---|---|
| Writes: p50 within 3 ms, p99 within 10 | p50 92.7, 102.6, 142.7, 153.0, 177.7<br>p99 95.9, 105.5, 145.7, 156.3, 180.5; 99.8% or more within 10 ms | met, as were reads, back-to-back and pipelined writes, and moves | `floor --seconds 12` | 6c18c2d |
| | p50 92.4, 102.3, 142.5, 152.6, 177.3<br>p99 96.6, 105.9, 147.2, 157.3, 181.5; 99.3 to 99.6% within 10 ms | met, as were reads, back-to-back writes and moves | `floor` | 9ce5764 |
| | p50 93.1, 102.8, 143.0, 153.2, 177.8<br>p99 98.9, 107.1, 148.4, 160.5, 182.5; 98.9 to 99.7% within 10 ms | **missed** by 0.2 and 0.5 ms (1) | `floor` | 7d64a0e |
| | p50 93.1, 102.9, 143.2, 153.5, 178.0<br>p99 97.7, 107.1, 147.7, 159.1, 182.4; 99.3 to 99.9% within 10 ms | p99 met, p50 **missed** by 0.5 (1) | `floor` | early |
| Reads, the same | p50 92.2, 101.8, 142.1, 152.2, 176.8; p99 98.2, 105.9, 146.9, 158.6, 180.5 | met | the run at 7d64a0e | |
| Back-to-back and pipelined writes, the same | Back-to-back: p50 2.7 to 3.2 over, p99 6.7 to 9.7. Pipelined: 2.5 to 3.0, and 5.6 to 8.2 | met, but for 0.2 ms | the same | |
| | Pipelined, in the run at 9ce5764: p50 2.2 to 2.7 over, p99 52 to 74. It is the second load, by when the disk has taken some 30 GB; not traced. The other six runs here met it | **missed** | | |
| A player who moves is at the floor by the third write | p50 of the first 93.5, 143, 154, 164, 184; the second and third as other writes | as other writes | the run at 7d64a0e | |
| No elections under load | 0 | met | every run here | |
| Another topology | p50 2.6 to 3.0 over its floor, p99 5.8 to 7.7 | met, but for one p50 by under 0.1 | `floor --topology eurasia --seconds 3` | 7d64a0e |
| | p50 3.2 to 3.4, p99 7 to 27 | **missed** (2) | the same, for 12 s | 7d64a0e |
| And another | p50 2.5 to 2.7 over, p99 5.8 to 6.4 | met | `floor --topology pacific --seconds 10` | 7d64a0e |
| | p50 3.3 to 3.6, p99 11 to 28 | **missed** (2) | the same, for 12 s | shared, 7d64a0e |

1. The excess is much the same in every region and topology, so witnesses and leaders are where they
   should be. The median pays for batching and the fsync ([cpu.md](cpu.md)). The
   long tails of earlier commits came from [where threads ran](cores.md). On a host that
   is short of cores the figures are [several times
   worse](baseline.md#the-third-comparison).
2. Up to 1.5% of writes, fewer each second, took the ordered path; back-to-back writes did not, nor
   did that cluster's next load. So some players had been created without their home, as those are
   whom a new leader creates while it recovers. The burst that creates them does stall a leader, and
   in the later pacific run followers stood for election in it. We kept no logs of these two runs,
   so that is an inference.

## Failures of scale

| Target | Measured | | Command | At |
|---|---|---|---|---|
| 3 s stall: 98% stay on the fast path | 99.7, 99.9, 99.4, 99.6, 100.0%. In two runs whose p99 was up to 43 ms over *before* the stall, 97.2 and 98.8% at worst | met in 2 runs of 3 | `stall` | early; 7d64a0e; shared, 9ce5764 |
| with p99 unchanged | 113, 121, 174, 169, 206, from 97, 107, 147, 157, 181. In the other two, up to 134 and 24 more | **missed** (3) | the same runs | |
| and the backlog gone after 5 s | 487,655 records fell to 21,182; 21,541 is usual | met in every run | the same runs | |
| All three again | At least 99.3% fast; p99 117, 124, 161, 186, 196, from 96, 106, 146, 156, 180; 488,566 records fell to 21,398 | p99 **missed** (3) | `stall` | 6c18c2d |
| 2 million records: no slower, none refused | 2,151,544; p99 95.3, 105.3, 149.9, 158.0, 185.5, from 97.0, 106.6, 149.1, 167.9, 183.9; 0 refused | met | `full-witness` | 7d64a0e |
| at most 200 B of RAM each | 149, which flatters, since the heap now has memory in hand when the stall begins; 189 and 194 before that | met (4) | the same run | |
| 60 s stall: memory bounded, resumes unaided | 1,790 of 2,048 MiB; p99 8 to 10 over the floor again at the end | met (4) | `long-stall` | 7d64a0e |
| Hot key: p99 within 15 ms of direct acks | 158.2, 158.3, 168.6, 187.9 from the last four regions, which is 8 to 9 over; others' p99 moved by 1.5 ms at most | met in 1 run of 3 on the disk (5) | `hot-key --seconds 12` | early |
| | 212, 246, 311, 332, 330; and 128, 172, 196, 217, 222. Other players suffered alike | **missed** (5) | the same | early; 7d64a0e |
| | On a RAM disk: 99.3, 159.2, 160.0, 169.5, 188.9, which is 9 to 10 over; others moved by 1.5 at most | | with `--scratch` | shared, 9ce5764 |
| each write reaches the leader once; reads do not starve | 0 repeats; slowest read 194 to 406 | met | the same runs | |
| One key takes 50,000/s | 192,080/s with p99 11 to 48 ms over direct acks; at 268,912, 18 to 104. Runs of 3 s | met | `hot-key-limit --rate 50000 --seconds 3` | 7d64a0e |
| Leader dies with 200,000 unordered: writes resume within 3 s | 297,383 unordered; the slowest write took 1,946, 1,938, 2,208, 2,032, 2,466. In three early runs the slowest took 3.0, 4.9 (threads not pinned) and 5.3 s; in the one whose timeline we read, writes resumed within 1 s | met; not for every write in every run (6) | `leader-backlog` | 7d64a0e |
| and the next one dies during recovery | 297,148 unordered, nothing lost or doubled; the slowest write took 6.5 s. Once, on a saturated machine, 10.2 s | met | `leader-twice` | 7d64a0e |
| With no backlog, within 1.5 s | Slowest write 803, 823, 962, 933, 993 | met | `leader-death` | 7d64a0e |
| Both again | Slowest write 847 with no backlog, and 1,734 with 297,212 unordered | met | `leader-death`, `leader-backlog` | 6c18c2d |
| The same when no link closes | Slowest 1,180, 1,341, 1,382, 1,379 from the other four regions, at 35,000/s. On a saturated machine, up to 1,516. Half a second of it is `election_timeout_ms` | met | `leader-silence` | shared, just before d38db63 |
| SIGTERM pauses no write for over 0.5 s | Slowest 329, 349, 363, 401, 387, round trip included | met | `leader-handoff` | 7d64a0e |
| Regions down: p99 within 15 ms of the best, after 10 s | All five regions and all ten pairs: 4 to 14 over the best, everywhere | met | `regions-down --down us-east`, and so on | slower, 7d64a0e |
| Offered twice its best, completes 80% | With the generator on cores of its own: 143,052 of a best of 146,768/s, or 97%. Refusals took 222 ms at the median | met | `overload --rate 155000 --seconds 8 --generator-cores 8` | fresh, 435add0 |
| | With all cores shared: 95,356 of 166,440/s, or 57%. On a RAM disk, 112,000, 125,000 and 144,000/s of 330,000 offered | **missed** (7) | `overload --rate 120000 --seconds 6` | 7d64a0e |

3. A player who moves during a stall keeps the old witnesses, since the move cannot commit, and
   holds up the replies behind it on its connection. And the stall's last writes meet the burst of
   the heal. [stalls.md](stalls.md) has the remedies.
4. RAM is the whole process's growth less key and value. With 2 GB the leader reads some cells from
   the disk, and may shed load at a hiccup, stall or no stall. One earlier `long-stall` broke down
   14 s after it had recovered; the same journal has what we know.
5. It creates its players twice, which with its first load is 25 GB: more than the disk's burst. We
   did not trace the two runs that missed.
6. The new leader serves while it replays, but its six threads are full for several seconds.
   [failover.md](failover.md) has the remedies.
7. Twice the load takes the generator to 8 cores, which the nodes then lack, and by then the disk's
   burst is long spent. A refusal is decided at once, but waits for the reply before it on its
   connection. [overload.md](overload.md) has two collapses that we found and
   cured.

## Scale

| Target | Measured | | Command |
|---|---|---|---|
| 600,000/s for five minutes, p99 within 25 ms | 599,773/s; 0.05% of requests refused; p50 110, 115, 158, 173, 191; p99 260, 206, 255, 292, 267, which is 92 to 170 over. At 2033bf2 | rate met but for the refusals; p99 **missed** (10) | `bench` with `cluster-file`; [each second](forty-machines/five-minutes.txt) |
| | Before 96ab81c: 594,869/s; 0.9% refused; p50 162, 152, 195, 232, 213; p99 of seconds | **missed** | |
| Its cost | Seen from outside at half time, the median machine was 82% busy and the busiest 95%, with the generator and the network's tunnel. The servers count 155 µs, 8.5 kB to disk and 4.0 kB between regions a write; 136 to 140 µs in runs of 20 to 35 s. The older build: 183 µs, 10.8 and 4.0 kB | | the run at 2033bf2, as are the next three |
| A 3 s log stall at that load | p99 was no worse while it lasted, and 1.9 million writes waited. After the heal medians rose by about 10 to 20 for two seconds and p99 by up to 120 for four; the backlog was gone in two. In a run before it, whose fault also cut other connections, p99 was 2 to 4 s | | [each second](forty-machines/log-stall.txt) |
| The guild bank at that load | Its p99 240, 173, 220, 226, 250; players' 172, 158, 204, 223, 236; 20 requests refused. The older build: 473, 237, 311, 328, 290, and 1.5% | | [each second](forty-machines/guild-bank.txt) |
| A leading node's power cut at that load | Cut at 15 s and started at 30, with `ONCE` on every write; it took no clients itself. In the cut's second medians were 138 to 255 and p99 1.1 to 1.9 s. The cluster then **stayed overloaded**: while the node caught up, medians reached 310 and p99 8 s. 598,806 writes/s, but 5% of reads were refused, and 2,158 writes for 30 s on end. Nothing lost; `verify` passed | | [each second](forty-machines/power-loss.txt) |
| 150 µs a write, and 100,000/s on one machine | For 30 s: 117 µs; p50 4.3 to 5.6 over, p99 8.9 to 10.5; none refused. At 2033bf2: 128 µs, p99 9.3 to 13.5 | CPU met; p99 met in **2 runs of 6** on the disk (8) | `bench --rate 100000 --seconds 30`, at 6c18c2d |
| | Four more an hour later, with the same storage code: 122 to 133 µs; the worst region's p99 209, 619, 180 and 560 over; 0, 40,119, 0 and 2,006 refused. Between them, on a RAM disk: 127 µs, p99 7.5 to 10.4 | p99 **missed** on the disk (8) | the same, at dac2908 |
| | For 60 s, at a6e4e62: 133 µs, but the disk slowed at 41 s; p99 over 400, and 24,014 refused. On the *slower* machine, at 6c18c2d: 155 to 180 µs, and three runs of four were overloaded | **missed** (8) | the same |
| 1.7 times the rate for twice the nodes | With one core a node, 1, 2 and 4 nodes a region held 17,192, 29,898 and 59,796/s for 8 s on a RAM disk: 1.74 and 2.0 times | met | `scaling --rate 13000 --scratch /dev/shm`, at 6c18c2d |
| | On the one disk, a size at a time: 18,514, 30,000 and 52,000/s, or 1.62 and 1.73 times. In other runs one node held 16,000 and missed 15,000, and four missed 44,000 by 6 ms. [Every run](cpu.md#small-nodes) | first step **missed**, by less than one step of the search | `scaling --nodes-per-region N`, at 6c18c2d |
| Sixty idle nodes under 5% of a core | 2.7% at the median, 4.0% at most. On a slower day, at 9ce5764, 3.4 and 5.1% | met | `up --nodes-per-region 12`, at 6c18c2d |
| Data four times memory: p99 within 25 ms for 15 minutes | 51 million keys, at 10,000/s: p50 96.0, 105.1, 145.3, 156.5, 179.6; p99 113.7, 119.8, 163.8, 184.7, 194.6, which is 24, 20, 24, 35, 20 over. None refused. At e2be4e5 | met in four regions; **missed** in asia by 10 (9) | `preload`, then `bench --preloaded`, as in [benchmarks.md](../docs/benchmarks.md) |
| | Then at 5,000/s: 36, 52, 33, 84, 19 over. An older build on other machines, at 10,000/s: 35 to 48 | **missed** (9) | |
| A restart with that data under 10 s | All ten killed at once, page cache dropped: ready after 1.6 to 1.8 s, and eight of them after 2.5 to 2.8 s once both runs were over. The older build: 4.5 to 4.9 s | met | the same cluster |

8. Five logs on the one disk write as much as it gives once its burst is spent;
   [disk-stalls.md](disk-stalls.md#sharing-a-slow-disk) has six remedies. The
   host decides much: the code of e2be4e5 took 176 µs with p99 43 to 139 on one day, and 147 µs with
   14 to 21 on the day of these runs.
   [baseline.md](baseline.md#the-fourth-comparison) has alternate runs.
9. Ten 8-core machines, the quieter of fifteen, each held to 3 GB with its page cache and storing 17
   to 22 GB; five more ran the generator. At 10,000/s each store wrote 10 to 23 GB, and a ping was 7
   ms late at p99. Compaction adds 1 to 2 ms. The miss comes when a leader's host takes its cores
   away, since a cold read needs three wake-ups: asia was 15 over in a usual second on quiet hosts,
   and 34 when they took a core. At 5,000/s one took five, twice.
   [big-data.md](big-data.md) has the trace and the remedies.
10. Thirty-seven 8-core machines chosen from 49, which also ran the generator, and whose network is
    a tunnel in software. A bare ping was 14 ms late at p99. The leaders' machines are full, and the
    tunnel takes few packets: at 150,000/s we were 9.5 to 11.5 over at the median and 28 to 39 at
    p99, and no better at p99 with less. [forty-machines.md](forty-machines.md)
    has the causes, ours included, and the remedies.

## Growing

| Target | Measured | | Command | Machine |
|---|---|---|---|---|
| Adding a node adds under 25 ms to p99 | 99.5, 112.8, 149.2, 162.0, 182.8, from 98.1, 107.5, 147.5, 158.6, 182.1. In an early run, 2 to 8 more | met in both | `add-node` | 7d64a0e |
| | 95.3, 106.0, 145.8, 156.9, 180.1, from 94.7, 104.9, 145.0, 155.4, 179.8 | met | `add-node` | dac2908 |
| Replacing a dead one, the same | 95.1, 104.6, 144.9, 158.7, from 94.0, 103.7, 144.1, 154.5 | met | `replace-node` | dac2908 |
| | 95.6, 105.2, 145.5, 159.1, from 94.3, 104.1, 144.5, 156.2 | met | `replace-node` | 7d64a0e |

A move keeps the fast path open and holds no election;
[membership.md](membership.md) has more runs. Before threads kept off the
interrupt core, one run of two added 53 to 63 ms.

## Transactions

| Target | Measured | | Command | Machine |
|---|---|---|---|---|
| Trades at 2,000/s: p99 within 200, 320, 320, 340, 380 | 199.4, 316.4, 318.0, 339.2, 366.1 | met | `trades` | shared, f2667ed |
| | 188.9, 309.5, 309.2, 329.5, 357.9 | met | `trades --seconds 10` | slower, 10e14da |
| | 185.2, 305.4, 305.7, 327.2, 354.8 | met | `trades` | 6c18c2d |
| 5,000 deposits a second: p99 under 500, gold conserved | 227, 333, 331, 360, 394; conserved in all 43 snapshots | met | `deposits` | shared, f2667ed |
| | 201, 310, 315, 339, 377; conserved in all 32 | met | `deposits` | dac2908 |
| No deadlock or starvation; one buyer wins | 1 of 200 won, and all were answered in 2.4 s; 65 opposing trades, none failed, at least 6 by each client | met | `contention` | shared, 842d1e6 |
| No key stays locked for 5 s | 2.7 s after a gateway died; 2.2 s after the leaders did | met | `abandoned-locks` | shared, 842d1e6 |

On a busier machine both latency targets were missed; see
[transactions.md](transactions.md). Those runs are from before trades took one
round trip.

Among unevenly active players, at 20,000 writes/s with three nodes a region on one 32-core machine,
leaders spread over two regions. Figures are in ms, for the worst region.
[trades.md](trades.md) has the commands. Leaders now [stay together amid
trades](trades-under-load.md), which has not been measured at this rate on real
processes.

| Target | Measured | |
|---|---|---|
| 5% trades: plain writes' p99 within 25 of the floor | 68 (181 before) | **missed** |
| 50% trades: plain writes' p99 within 100 of the floor, trades' p99 under 500 | 249 and 897 (700 and 2,179 before) | **missed** |
| An uncontended trade in one ordered round trip | Median 161, 161, 172, 182 and 196 from the five regions; an ordered write takes 90, 150, 150, 160 and 180 | near, except from us-east |
| Reads across shards within two round trips at p99 | Median 183 to 298, p99 491 to 666 | **missed** |
| DEL and EXISTS of 10,000 keys of 50 kB | 0.28 and 0.20 s, with one node a region | met |

## Leaderboards

One sorted set of a million members, with no other load. The machine was shared, with a load average
of 30 to 70, and the build had no link-time optimisation.

| Target | Measured | | Command |
|---|---|---|---|
| ZADD, ZRANK and a top hundred each take under 1 ms of server time | Processor time of all threads, in two runs: 435 and 557 µs with an fsync each, 176 and 219 µs, and 213 and 270 µs. A SET took 571 and 620 µs | met | `leaderboard-cost` |
| | An earlier run, on a busier machine: 1,370, 248 and 447 µs | ZADD **missed** | the same |
| 5,000 ZINCRBYs/s from all regions take a round trip and a hop | In the three runs at a load near 30, p50 was 2 to 3 ms over the links' delay, and p99 13 to 19 ms | p99 within 15 ms in 1 run of 3 | `leaderboard` |
| | In three runs at loads of 50 to 70, p99 was about 20, 220 and 1,400 ms over | **missed** | the same |
| | With no other job, on a RAM disk and 12 [awake cores](../docs/benchmarks.md#by-hand): p50 3.5 to 3.9 ms over, and p99 13.4, 14.7, 15.5, 15.4, 15.7. None refused | p99 **missed** by up to 0.7 ms in three regions | `leaderboard --seconds 10` |

## TLS

`onetrip-lab up`, without and with `--tls --password P`, then `bench --rate 50000 --seconds 8`.
Fresh, f833036, one pair:

| | p50 | p99 | Server CPU a write |
|---|---|---|---|
| without | 94.9, 104.6, 145.0, 155.6, 179.8 | 103, 112, 152, 165, 187 | 354 µs |
| with | 96.2, 105.4, 145.9, 157.1, 180.4 | 120, 123, 161, 199, 193 | 353 µs |

TLS adds about 1 ms to the median. Its processor time is lost in the noise; a profile at 10,000/s
put it at 4.6%. The second run wrote half as much again to disk, so its tail need not be TLS's
doing.

## Faults

| Check | Outcome |
|---|---|
| `onetrip-sim run`, 1,400,000 seeds, at dac2908 | None failed. At 6c18c2d four of the first million did not settle, on three [old bugs](bugs.md) that are now fixed. One left a shard with no leader. |
| `onetrip-sim --restless run`, 100,000 seeds, at dac2908 | **One did not settle** (4200077128), **nor does 3219011123** of an earlier run: each log was still draining through a window of one byte. Both pass now; [the journal](simulator.md#restless-schedules) has the fix. |
| `onetrip-sim breaks` | All 64 deliberate breaks are caught. |
| `onetrip-lab check --seconds 900`, three runs, at dac2908 | Every promise held over 1,342,089 requests. At 6c18c2d seven runs passed and seed 11505 failed, when two trades waited 7 s; it is one of the three. [fault-check.md](fault-check.md) lists all runs. |
| Power cuts on five machines, which drop what was not synced | At dac2908, under `bench --rate 10000 --retry`: a leader's, then all at once, twice. 2,401,501 replies and the final state were right, no node came back as damaged, and `verify` passed. So too at 6c18c2d during a `preload` on slow disks, but there writes stopped for up to 26 s, and the `preload` gave up. Later builds stopped for 6 to 10 s, and restarts have been [made cheaper since](damaged-files-and-slow-restarts.md#reading-each-batch-once). These cuts spare direct writes, which the log uses, so they mostly test the store and recovery; that the log waits for its fsync is tested in `disks.rs`. |
| The operator's guide, on clean machines | At dfa7683 and again at 7d64a0e, with systemd in a container on each, TLS, and clients writing. None of 278,751 and 54,365 purchases was lost or doubled. [What it found](following-the-guide.md), and what was not run. |
| The alert rules | All eleven fire in `promtool test rules deploy/alerts.test.yml`, whose inputs are checked against a real node. |

## Other targets, before 0.4.0

Each is one run of a build from before 0.4.0. Those on ten machines used `scripts/trial --rate 150000`
with 8 cores a machine. The others ran on a part of one busy machine, and each link leads to the
command.

| Trial | Target | Measured | |
|---|---|---|---|
| [Power cuts](leaders-under-load.md#power-cuts) of two regions and of all ten machines, at 100,000 writes a second | Nothing is lost. | Nothing was lost. The slowest write took 23 s. | met |
| [A leading node dies](leaders-under-load.md), on ten machines | No write takes over 1.5 s, or 2.5 s with 200,000 unordered. | The slowest took 1.27 s and 1.7 s, and nothing was refused. | met |
| [Four of ten machines restart](leaders-under-load.md) in turn | Nothing is refused, and no write takes over 0.75 s. | Nothing was refused, and the slowest write took 0.77 s. | **missed** |
| [A leading region is cut off](leaders-under-load.md) for 35 s, on ten machines | The others refuse nothing, and their p99 is back within 5 s. | They refused nothing. It was back in 4 s, but only 25 s after the region's return. | **missed** |
| [A machine loses 40% of its time](leaders-under-load.md#what-is-left) in bursts, on ten machines | It leads no shard, and others' p99 rises by 20 ms at most. | It shed its shards in 4 s. Its neighbour's p99 did not rise, but two other regions' rose by 20 to 40 ms. | **missed** for p99 |
| [Twice the best rate](twice-the-best-rate.md), with repeats | 90% of the best rate is completed, and the rest is refused within 100 ms. | The best rate was completed. Refusals took up to 192 ms at p99, and 91 ms from the fifth second on. | **missed** at the onset |
| [Local reads](local-reads.md#measured) | 95% of home reads are local, with a median of 2 ms. | 99% were local. The median was 1.2 ms, and 3.3 to 4.1 ms at more load or with two clocks. | **missed** under load |
| [A node is rebuilt](quick-rebuilds.md) | It is three times as fast as with 0.1.0, and p99 rises by 10 ms at most. | 1.2 GB took 5.7 s against 25.1 s, but cold writes' p99 rose by 79 ms. | **missed** for p99 |
| [Backup, restore and verify](parallel-backup.md) | Four nodes a region are three times as fast as one. | They were 3.9, 2.6 and 3.7 times as fast. | **missed** for restore |
| [A hundred nodes](many-nodes.md) on one machine | They start and serve. | They did, slowly. | met |
| Two billion keys and 1.5 TB | They are loaded and served. | Not run. | **missed** |

## Release 0.4.0

These figures were measured on release 0.4.0, unless a section names another. All runs had default
settings, fsync on and every answer checked, and no answer was wrong. The load is [the reference
workload](../docs/benchmarks.md#the-reference-workload), with one read for each write.

**p50 and p99 are those of players' writes, in milliseconds over [the
floor](../docs/protocol.md#the-problem).** Five figures are for us-east, us-west, eu, asia and sa, and one
is for the worst region. Processor time and bytes are for one write and its read, summed over all
the nodes.

### Beside etcd

`onetrip-lab experiment compare` sends 500 plain writes of 750 bytes a second, with the leaders in
us-east. All regions ran on one virtual machine, with a RAM disk and added delays.

| Median write in ms, on 32 cores | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| The floor | 90.0 | 100.0 | 140.0 | 150.0 | 175.0 |
| **Onetrip** | 91.7 | 101.7 | 141.8 | 151.8 | 176.8 |
| Onetrip without witnesses (`write_path=direct`) | 92.0 | 152.4 | 152.6 | 162.6 | 182.5 |
| CURP as in the paper (`write_path=textbook`) | 92.0 | 141.7 | 183.0 | 221.7 | 201.7 |
| Plain Raft (`write_path=raft`) | 91.8 | 162.8 | 182.8 | 242.8 | 207.9 |
| etcd 3.4 | 92.3 | 163.1 | 183.3 | 243.2 | 208.0 |

### Beside earlier versions and the roofline

`scripts/bench-in-ram 100000 24` offers 100,000 writes a second. In three runs on an idle virtual
machine with 32 AMD EPYC cores, a write took 98 to 100 µs and 2,530 bytes between regions, with a
p50 of 7 and a p99 of 13 to 15. Release 0.1.0 took 195 µs, so halving that is just **missed**, and
[the roofline](new-data-path.md#the-roofline) is 49. At twice that rate, one run of three
refused 1.5 million requests, and all took over 21 GiB.

### Other workloads

Each row is one run of `scripts/bench-in-ram` with the arguments shown, on a virtual machine with 32
AMD EPYC cores. **Its host was crowded and withheld several of them,** so the rows are noisy, and
two runs were overloaded. A p99 of 60,000 means that over 1% of the writes failed.

| Load | Arguments | p50 | p99 | Refused | µs a write | Bytes between regions |
|---|---|---|---|---|---|---|
| The reference workload | `100000 12` | 8.0 | 35.2 | 0 | 114.5 | 2,519 |
| With 256 shards | `100000 12 --set shards=256` | 9,811.5 | 60,000.0 | 1,036,131 | 159.0 | 6,888 |
| With TLS and a password | `100000 12 --tls --password secret` | 385.4 | 5,133.8 | 169,646 | 106.9 | 2,945 |
| With values that compress | `100000 12 -- --values json` | 15.9 | 743.7 | 0 | 138.0 | 1,006 |
| With 2.4 reads a write | `100000 12 -- --reads-per-write 2.4` | 16.6 | 386.8 | 0 | 132.7 | 3,237 |
| With four connections a region | `100000 12 -- --connections 4` | 257.8 | 702.8 | 0 | 103.9 | 3,332 |
| Uneven traffic, with trades | `50000 12 -- --workload uneven` | 101.8 | 519.5 | 0 | 176.0 | 3,008 |
| Light load | `10000 12` | 2.6 | 6.7 | 0 | 297.3 | 2,599 |

| Target | |
|---|---|
| 256 shards take at most 10% more processor time than 32. | **missed** |
| TLS and a password take at most 10% more. | **missed** |
| Values that compress send at most 1,400 bytes between regions. | met |

### Forty machines

Each trial is one run of [`scripts/trial`](../docs/benchmarks.md#on-real-machines) with
`--rate 600000 -- --connections 1000`, on forty shared virtual machines with 8 AMD EPYC cores each. [The
journal](forty-machines-at-0.4.0.md) has the details, and what we know of each miss.

At 600,000 writes a second, p50 was 37, 19, 22, 28 and 13, and p99 was 158, 105, 121, 144 and 65.
Nothing was refused. A write took 136 µs, and 2,597 bytes between regions.

A node's return after 20 s refused nothing, and its slowest write took 0.46 s. These trials
**missed** their targets, chiefly to refuse nothing:

| Trial | Measured |
|---|---|
| Twice the peak (`--rate 1200000`) | Of the eighth of the load that was recorded, 2.8% was refused. |
| Five local reads a write (`--reads-per-write 5`) | Every region was overloaded, and the one recorded generator had 29% refused. |
| A leading node loses power (`--fault 3:I:freeze`) | Refusals that had begun before it reached 65,865, and a repeated write took 18 s. |
| It dies after its log has stalled (`--fault 60:I:late=6`) | 11,471 requests were refused, and the slowest write took 3.9 s. |
| A surge of 10 s (`--surge-factor 3`) | Refusals went on 20 s after the surge. |
| 220 million keys, memory for a sixth of them, and a rebuild (`--preload 4400000`) | Writes fell to 490,000 a second, with refusals throughout. The rebuild took 317 s. |

[Two billion keys](../docs/capacity.md#machines) carried the rate on 130 small machines, but 0.3% of the
requests were refused.
