# Results before 0.1.0

*This was the page of results until 0.4.0. [docs/results.md](../docs/results.md) has the current
figures, and [the folder](results-before-0.1.0) has the reports behind these.*

They were measured with default settings, fsync on and every answer checked. No answer was wrong.
**All these runs came before release 0.1.0.** The journal has [what its
fixes cost](cost-of-the-fixes.md) on one machine, and [its own runs at
peak](peak-at-0.1.0.md), in which failures cost more.

The load is [the reference workload](../docs/benchmarks.md): players' writes, each with a retry
token and a read. Unless a row says otherwise, a latency is that of players' writes, in milliseconds
over the floor. *p99 in the median second* is the median of each second's own p99. A target is the
most that we wanted a figure to be.

## Forty machines at 600,000 writes a second

Shared virtual machines of 8 cores, eight in each region, ran commit 9e01218 for two minutes. Five
figures in a row are for us-east, us-west, eu, asia and sa. [The
journal](data-path.md#forty-machines) says why the latencies are missed. They depend much
on the machines: on three other sets of forty, the worst region's p99 before any fault was 49 to
232.

| Figure | Target | Measured | |
|---|---|---|---|
| Requests refused, % | 0.01 | 0 | met |
| p50 | 12 | 16, 17, 17, 15, 10 | **missed** |
| p99 in the median second | 30 | 42, 47, 48, 39, 35 | **missed** |
| p99 over the run | 60 | 59, 64, 68, 66, 40 | **missed** |
| Processor time a write, µs | | 137 | |
| Bytes a write, between regions | | 3,690 | |
| Bytes a write, to disk | | 6,769 | |
| 750,000 writes/s for 15 s: refused, % | | 0 | |
| The same: p99 in the median second | | 120, 102, 89, 82, 74 | |

![Latency over two minutes](results-before-0.1.0/forty-machines/steady.svg)

## Failures on forty machines

Each figure is from the latest run, and each p99 is that of the median second. [The
journal](failures-at-peak.md#every-run-on-forty-machines) has the other runs, better and
worse. Without a replica in us-east the third-nearest region is further away, which gives the
*raised floor*. The plots show [the power cut](results-before-0.1.0/forty-machines/power-loss.svg) and [the
lost region](results-before-0.1.0/forty-machines/region-cut.svg) at commit 90fe8a8, and [the power cut with a
backlog](results-before-0.1.0/forty-machines/backlog.svg) at 9e01218.

| Figure | Target | Measured | |
|---|---|---|---|
| A leading node loses power: refused, % | 0.1 | 0 | met |
| The same: slowest write, s | 3 | 2.7 | met |
| The same: p99 over the raised floor, from 10 s on | 30 | 96, 37, 29, 62, 31 | **missed** |
| The same: p99 before the fault | | 120, 76, 49, 232, 37 | |
| With 200,000 writes not yet in the log: refused, % | 0.1 | 0 | met |
| The same: slowest write sent from then on, s | 3 | 4.4 | **missed** |
| The same: p99 over the raised floor, from 10 s on | 30 | 100, 42, 61, 29, 33 | **missed** |
| us-east is cut off: the others' p99 over the raised floor, after 15 s | 60 | 46, 44, 143, 40 | **missed** |

The next figures are at 9e01218. The plots show [the slow nodes and the
stall](results-before-0.1.0/forty-machines/slow-node.svg), and [the hot
key](results-before-0.1.0/forty-machines/hot-key.svg). A slow node is a witness for most regions, so nearly
every connection touches it, and the rise in p99 is over all of them.

| Figure | Target | Measured | |
|---|---|---|---|
| A leading node loses half its cores: refused after 5 s | 0 | 0 | met |
| The same: p99 | 100 | 108, 50, 48, 71, 39 | **missed** |
| The same: the rise in p99 | 10 | 28, -1.4, -13, 18, -6.5 | **missed** |
| Another's fsyncs take 50 ms: refused after 5 s | 0 | 0 | met |
| The same: p99 | 100 | 80, 66, 81, 91, 43 | met |
| The same: the rise in p99 | 10 | -0.77, 14, 20, 38, -3.2 | **missed** |
| The log stalls for 3 s: the rise in p99 meanwhile | 25 | -13, -9.1, 24, 12, 19 | met |
| The same: in the 5 s after it | 25 | 31, 45, 17, 14, 12 | **missed** |
| 5,000 writes/s on one key: the rise in other writes' p99 | 25 | -1.3, -6.5, -2.3, -4, -6.4 | met |

## Five machines

One 8-core machine in each region, with eight shards, has at 75,000 writes/s the load that each of
forty has at peak. These runs are at commit fafaf5c. The plots show [the new
players](results-before-0.1.0/five-machines/influx.svg), [the
overload](results-before-0.1.0/five-machines/surge.svg) and [the overload with
repeats](results-before-0.1.0/five-machines/surge-with-retries.svg).

| Figure | Target | Measured | |
|---|---|---|---|
| New players triple the load in 10 s: refused, % | 0 | 0 | met |
| The highest rate that was held with nothing refused, writes/s | | 139,540 | |
| Twice that is offered for 10 s: completed writes fall short of that rate, % | 20 | 0 | met |
| The same: p99 from 5 s after the excess | 30 | 15, 15, 12, 20, 7.1 | met |
| With every refused write repeated: short of that rate, % | 20 | 0 | met |
| The same: p99 from 5 s after the excess | 30 | 1,882, 6,662, 1,105, 155, 74 | **missed** |

The next run took 75,000 writes/s for 15 minutes, on 12.5 million keys, which is each node's share
of 100 million among forty. Memory was limited to half of the data, tokens lasted ten minutes, and
1% of requests were for cold players. [The journal](big-data.md#with-caches-that-borrow)
has the build, and the reason for the last row.

| Figure | Target | Measured | |
|---|---|---|---|
| Seconds 0 to 300: refused | 0 | 0 | met |
| The same: p99 | 30 | 28, 19, 19, 41, 17 | **missed** |
| 300 to 600: refused | 0 | 0 | met |
| The same: p99 | 30 | 40, 49, 36, 77, 27 | **missed** |
| 600 to 740: refused | 0 | 0 | met |
| The same: p99 | 30 | 31, 53, 36, 78, 36 | **missed** |
| 740 to 900: refused | 0 | 1,217,053 | **missed** |
| The same: p99 | 30 | 1,153, 551, 286, 252, 214 | **missed** |

![Latency over fifteen minutes](results-before-0.1.0/five-machines/big-store.svg)

## One machine

All five regions ran on 32 cores with a RAM disk, by `scripts/bench-in-ram RATE 9`. The three
figures in a row are three runs, each in its worst region. This section and the next are of an
earlier commit, 56c09de. At 100,000 writes/s, [a write later took 6% more processor
time](work-for-each-request.md#after-the-merge).

| Figure | Target | Measured | |
|---|---|---|---|
| 50,000 writes/s: p50 | | 4.5, 5.3, 4.9 | |
| The same: p99 | | 9.6, 12, 11 | |
| 100,000 writes/s: p50 | | 49, 11, 16 | |
| The same: p99 | | 352, 33, 513 | |
| The same: processor time a write, µs | 100 | 182, 178, 180 | **missed** |
| The same: bytes a write, between regions | 3,800 | 3,673, 3,631, 3,760 | met |
| The same: bytes a write, to disk | 7,000 | 8,862, 9,417, 9,294 | **missed** |

## Uneven traffic

The same machine ran three nodes a region, at 20,000 writes a second. [The
journal](trades-under-load.md) has the flags and the causes.

| Figure | Target | Measured | |
|---|---|---|---|
| Even traffic: p50 | | 5.9, 6, 5.8 | |
| The same: p99 | | 11, 12, 12 | |
| Writes from abroad, and match rewards: p50 | 4 | 6.1, 6.1, 5.9 | **missed** |
| The same: p99 | 10 | 18, 18, 17 | **missed** |
| 5% of writes are trades: p99 | 25 | 42, 48, 48 | **missed** |
| The same: a read of two players, p99 in ms | | 279, 276, 276 | |
| Half are trades: p99 | 100 | 181, 180, 192 | **missed** |
| The same: a trade, p99 in ms | 500 | 820, 743, 1,098 | **missed** |

## Measured at other commits

The journal has [leaderboards and the change feed](change-feed.md#on-a-quiet-machine),
and [the comparison with etcd](write-paths.md).

## What the page on capacity rested on

The first six rows are from [this run](data-path.md#forty-machines), and the others from
[these](earlier-results.md#scale).

| | | Where |
|---|---|---|
| CPU for a write and its read, all five regions together | 168 µs, with compaction | 40 machines of 8 cores, 600,000 writes/s for five minutes |
| A node that leads a sixteenth of the shards | 3.0 to 3.3 cores | the same |
| A node that leads none | 1.7 to 2.3 cores | the same |
| Between regions, a write and its read | 3.8 kB | the same |
| Sent by a leading node | 110 to 145 MB/s | the same |
| Written to disk, for each replica | 1.7 kB a write, without the log's blocks that are written again | the same |
| | 2.8 to 5.0 kB, the more just after a bulk load | 51 million keys, 5,000 and 10,000 writes/s |
| Store and log on disk, over the bytes of keys and values | 1.3 times after loading; up to 1.7 with garbage and compactions | the same |
| A leader whose data is four times its memory | 2.7 to 3.1 cores for 5,000 writes/s and as many reads, of which three in four are cold | the same |
| Restart with 17 to 21 GB and nothing cached | under 3 s | ten machines at once |

## Moving from Redis

We used RedisShake 4.2.0, Redis 7.0.15, and five regions with TLS and a password on one busy machine.

| Step | What happened |
|---|---|
| 1 | The source had 80,005 keys: strings, hashes, sets, and a leaderboard of 20,000 members. The check named the one list among them. |
| 2 | The snapshot was about 220,000 commands, copied at 19,000 a second. Meanwhile 50,000 live commands ran on the source in 66 s, among them scripts on two players' keys, ZINCRBY, SPOP, INCRBYFLOAT, SETBIT, RENAME and SUNIONSTORE. |
| 3 | RedisShake was level within a second of the last write. |
| 4 | Comparing 84,491 keys took 68 s. All were equal but the leaderboard, whose scores had been rounded. After `--repair`, none differed. |
