# The results of 0.7.0 on one machine

## The method

Each comparison ran two builds in turn, three times, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Both ran under the lab of 5ffb62e7, through `--server`, on a RAM disk. **No build had link-time optimisation,** and each had 16
codegen units, so the figures cannot be set beside [those of 0.6.0](results-of-0.6.0.md#the-release-beside-050).
No run reported a wrong answer. Slashes separate runs, and percentiles are in milliseconds over the floor.

In the next two sections, *before* is 46caaa30, and *after* is 5ffb62e7, which has the work on [slow machines](slow-machines.md)
and on overload. The host withheld at most 0.15 cores on average in any of their runs.

## Slow machines

`onetrip-lab experiment slow-machines` offers 45,000 writes a second. Nothing was refused. Each percentile is the worst region's.

| Phase | Figure | Before | After |
|---|---|---|---|
| Settling | p50 | 24/25/24 | 23/23/29 |
| | p99 | 53/66/58 | 58/87/66 |
| | Handoffs | 128/128/128 | 128/144/128 |
| Calm | p50 | 28/26/27 | 25/23/31 |
| | p99 | 61/54/61 | **96/87/131** |
| | Handoffs | 59/0/0 | **23/0/20** |
| Three nodes are slow | p50 | 95/108/113 | 38/61/42 |
| | p99 | 454/274/372 | 157/150/176 |
| | Handoffs | 0/0/0 | **23/67/20** |
| | The most that a region's p99 rose over its calm one | 394/220/311 | 63/101/61 |

The tail with slow nodes is under half of what it was, by the medians. **But the calm cluster is worse.** In every run 16 to 23 shards moved
with the cause `overflow` before any fault, in the second run while settling. As many moved with the cause `return` in the slow phase, and the
second run had 51 more overflows there. The worse calm run also flatters the last row.

## Overload

`onetrip-lab experiment overload --story death,busy-death,surge --seconds 20 --rate 25663` gave both builds the best rate that one search
found for the later one. To save time, each story was watched for 20 s after its cause and not the usual 27, so **a 20 means 20 or more.**
No write was given up.

| Story | Figure | Before | After |
|---|---|---|---|
| A leading node dies at 70% | Completed meanwhile, % of the best rate | 56/56/56 | 68/68/63 |
| | Refused | 0/0/0 | 0/0/0 |
| | The slowest write, ms | 3,037/3,080/3,502 | 2,783/3,682/4,259 |
| | The last bad second, s after | 1/3/2 | 1/1/1 |
| | Changes of leader | 37/34/37 | 48/36/37 |
| The same at 85% | Completed meanwhile, % | 60/55/56 | 64/60/66 |
| | Completed while a backlog lasted, % | 91/105/95 | 90/90/88 |
| | The backlog's end, s after | 9/3/6 | 3/9/9 |
| | Refused | 44,770/27,189/39,736 | 6,674/47,690/38,071 |
| | The last refusal, s after | 19/8/11 | 8/20/20 |
| | The last bad second, s after | 10/4/8 | 4/9/13 |
| | The slowest write, ms | 21,659/11,313/14,475 | 6,967/25,886/27,164 |
| | Changes of leader | 35/34/41 | 37/39/39 |
| A threefold surge | Completed meanwhile, % | 86/92/74 | **69/70/66** |
| | Completed while a backlog lasted, % | 99/102/84 | 102/109/92 |
| | The backlog's end and the last refusal, s after | 20/20/20 | 20/20/20 |
| | Refused | 472,216/449,198/522,982 | 530,268/478,003/550,192 |
| | The last bad second, s after | 13/13/20 | 16/12/10 |
| | The slowest write, ms | 34,504/32,571/36,044 | 36,732/32,948/35,618 |
| | Changes of leader | 0/0/0 | **9/10/5** |

**A surge completes less than before, and now moves leaders.** We did not test whether the moves are the cause.

## Beside 0.5.0

`scripts/results --measure` ran 16c0be61, which is 0.5.0, and 5ffb62e7. Time allowed four loads in each round, and one more in turn.
The guild bank's turn fell in the second round, which had no time left for it. The surge was not run.

**In the second round the host withheld 8.4 cores on average from 0.5.0, and 7.0 from 0.7.0.** That of 0.5.0 passed our limit of 200 s, and
all its figures were lost, which an x marks. 0.7.0 was overloaded, and a p99 of 60000 stands for failed writes. So that round compares nothing.
In the other rounds the host withheld 0.6 cores from the first of 0.7.0, and otherwise about 0.02 or less.

| Load | Release | p50 | p99 | Refused | Bytes | µs | Roofline in µs |
|---|---|---|---|---|---|---|---|
| Reference, 100,000 | 0.7.0 | 11.1/4542.6/10.9 | 24.4/17479.2/18.8 | 0/738049/0 | 2550/3076/2552 | 182/205/179 | 49 |
|  | 0.5.0 | 10.1/x/10.6 | 23.8/x/37.1 | 0/x/0 | 2993/x/2980 | 178/x/166 |  |
| Deployed, 60,000 | 0.7.0 | 45.6/16048.2/48.0 | 88.9/60000.0/105.9 | 0/542395/0 | 2151/12097/2158 | 317/576/315 | 60 |
|  | 0.5.0 | 51.6/x/99.2 | 144.9/x/312.9 | 0/x/0 | 3212/x/3235 | 318/x/302 |  |
| Deployed, with routing, 60,000 | 0.7.0 | 19.5 | 146.8 | 0 | 2087 | 309 | 44 |
|  | 0.5.0 | 25.0 | 63.9 | 0 | 3168 | 304 |  |
| Uneven, 50,000 | 0.7.0 | 10.5/118.4/10.2 | 114.8/375.2/114.0 | 0/0/0 | 3083/2971/3075 | 300/308/295 | 49 |
|  | 0.5.0 | 9.7/x/9.8 | 827.5/x/114.0 | 0/x/0 | 3570/x/3531 | 260/x/257 |  |
| Large values, 5,000 | 0.7.0 | 2.7/2.7/2.7 | 141.5/136.4/104.2 | 0/0/0 | 30990/30725/30805 | 828/783/820 | over 49 |
|  | 0.5.0 | 3.8/x/3.7 | 6.8/x/677.7 | 0/x/0 | 35202/x/35298 | 853/x/858 |  |
| Light, 10,000 | 0.7.0 | 2.9 | 4.8 | 0 | 2653 | 422 | 49 |
|  | 0.5.0 | 3.6 | 6.5 | 0 | 3360 | 436 |  |

The large values' tail was traced earlier to [leaders that gather](starved-threads.md#large-values) after the players' creation.
We did not trace the two long tails of 0.5.0, of 828 and 678 ms, nor that of the one run with routing.

## The targets

| Target | Verdict | Measured |
|---|---|---|
| With slow nodes, p99 stays within 50 ms of the calm run's | **missed** | 63/101/61 |
| No shard moves in a calm cluster | **missed** | 23/0/20 |
| No shard moves twice for one change | not measured | The experiment counts by cause, and not by shard. |
| A leading node's death at 70% refuses nothing | met | 0/0/0 |
| No write then takes over 1.5 s | **missed** | 2.8/3.7/4.3 s |
| At 85%, no second is bad later than 12 s after its return | **missed** in one run | 4/9/13 s |
| A threefold surge completes 90% of the best rate | **missed** | 69/70/66% |
| New requests are near the floor 3 s after it | **missed** | 16/12/10 s |
| A rebuild reaches half of what the link and the disk allow | not measured here | |
| Nothing is slower than in 0.5.0 | **missed** | In the two quiet rounds the reference took 2 and 8% more processor time, and the uneven load 15%. Large values had a p99 of 142 and 104, against 7 and 678. |
| A write takes at most twice the roofline of 49 µs | **missed** | 182 and 179 µs in those rounds |
