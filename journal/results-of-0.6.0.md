# The results of 0.6.0, and the comparison with etcd and Valkey

## The problem

The page of results had the figures of 0.4.0, and compared only latency at light load with etcd 3.4.
It could not say what rate another store carries with the same durability and the same delays.

## How the others are driven

| Choice | Why |
|---|---|
| etcd over gRPC, on eight connections to each member | The old driver had a thread for each write a second, and used the JSON gateway. It could offer only 2,000 a second. |
| etcd 3.5.30, from Debian's unstable suite | conda-forge had 3.4.16, and Debian 12 and 13 had 3.4.23 and 3.5.16. **The lines 3.6 and 3.7 exist, and were not measured.** |
| A heartbeat of 220 ms, an election timeout of ten times that, and a quota of 8 GB | etcd's tuning guide ties the first two to the round trip. |
| `WAITAOF 1 2` | It waits for three disks of five, as we do. `WAIT` counts replicas that have not synced. |
| One `WAITAOF` for the writes of 2 ms, on up to 300 connections a region | It blocks its connection. With no bound on connections, an overloaded run ran out of open files. |
| No snapshots, no rewrites of the log, and no limit on a replica's lag | They would only slow Valkey down in so short a run. |
| Four threads for IO on the primary, and none on replicas | On 32 cores the best rate was 163,299 with them and 126,743 without. They spin: on four crowded cores, four on every server gave 14,755 and none gave 60,000. |

About 2,000 writes of each run have keys of their own, and are read back. Every acknowledgement is
checked, and so is the floor. Onetrip is driven by `bench`, which checks every key, and which shares
the load among the regions as the reference workload does. The others get a fifth from each.

## What we measured

One machine with 32 cores ran each search once. Onetrip was ee1266c0, without link-time optimisation.

| | Carried | Not carried | Cores that the host withheld, on average |
|---|---|---|---|
| etcd | 13,333; 16,329; 18,071; 19,011 | 20,000, with "too many requests"; 30,000 | 5.2 |
| Valkey | 133,333; 163,299 | 171,788; 180,720; 200,000 | 0.6 |
| Onetrip | 133,333; 163,299; 180,720; 190,115 | 200,000 | 4.7 |

**The gap to Valkey is small enough that another day could reverse it.** Valkey also does it with far
less processor time: the whole machine used 5 cores on average during its searches, and 13 during
ours. The runs last 9 s, so no store had compacted or grown.

At light load Valkey's medians, taken without the threads for IO, were 1 to 5 ms above etcd's. We did
not trace that. From us-east, `write_path=raft` took 183 ms, `direct` 183 and `textbook` 117, where
0.4.0 took 92 on each. We take that for the price of [held requests](held-requests.md).

The same build then ran each workload once, while the host withheld 2.3 cores on average.

| Load | p50 | p99 | Refused | µs a write | Bytes between regions |
|---|---|---|---|---|---|
| Reference | 617 | 15,662 | 223,185 | 160 | 2,729 |
| Deployed | 3,910 | failed | 141,982 | 348 | 5,044 |
| Deployed, with routing | 57 | 218 | 0 | 299 | 1,874 |
| Uneven | 15 | 121 | 0 | 323 | 3,070 |
| Guild bank | 5.8 | 24 | 0 | 233 | 2,383 |
| Large values | 2.8 | 134 | 0 | 847 | 30,909 |
| Light | 3.3 | 6.1 | 0 | 525 | 2,658 |
| Surge | 27,353 | failed | 2,321,780 | 155 | 3,065 |

## The release beside 0.5.0

Both programs had link-time optimisation and their own profiles, and ran in turn under the lab of
0.6.0, on 32 cores that ran nothing else. The program of 0.6.0 lacked only the last change to
elections (a voter alone in a later term). No answer was wrong, and no run failed. For lack of time,
the surge ran once on 0.5.0 and twice on 0.6.0. The host withheld 0.6 cores on average: 1.0, 0.2 and
0.5 in the rounds of 0.5.0, and 0.3, 0.3 and 0.9 in those of 0.6.0.

| Load | Release | p50 | p99 | Refused | Bytes | µs | Roofline in µs |
|---|---|---|---|---|---|---|---|
| Reference, 100,000 | 0.6.0 | 5.7/4.3/7.5 | 10.0/8.2/15.6 | 0/0/0 | 2562/2570/2559 | 123/116/126 | 49 |
|  | 0.5.0 | 7.3/7.7/7.2 | 20.1/15.4/17.0 | 0/0/0 | 2984/2955/2948 | 141/107/134 |  |
| Deployed, 60,000 | 0.6.0 | 17.3/18.6/14.2 | 64.4/71.8/47.5 | 0/0/0 | 1973/1972/1967 | 271/272/271 | 60 |
|  | 0.5.0 | 62.2/23.2/59.2 | 192.9/85.0/195.7 | 0/0/0 | 3194/3282/3200 | 263/292/272 |  |
| Deployed, with routing, 60,000 | 0.6.0 | 8.3/6.8/7.3 | 28.3/88.9/108.3 | 0/0/0 | 1901/1917/1938 | 259/263/268 | 44 |
|  | 0.5.0 | 21.7/15.8/20.7 | 127.2/200.0/163.2 | 0/0/0 | 3126/3238/3141 | 264/283/279 |  |
| Uneven, 50,000 | 0.6.0 | 11.0/12.4/10.0 | 104.4/112.0/103.7 | 0/0/0 | 2936/2919/2979 | 191/195/172 | 49 |
|  | 0.5.0 | 8.4/8.3/8.2 | 105.6/104.4/105.3 | 0/0/0 | 3571/3644/3611 | 190/190/176 |  |
| Guild bank, 50,000 | 0.6.0 | 3.9/4.0/3.7 | 6.6/6.6/6.0 | 0/0/0 | 2398/2401/2398 | 141/149/129 | 49 |
|  | 0.5.0 | 6.0/7.2/6.7 | 10.7/13.1/11.6 | 0/0/0 | 2723/2714/2712 | 143/139/133 |  |
| Large values, 5,000 | 0.6.0 | 2.0/2.0/1.8 | 94.9/122.0/123.0 | 0/0/0 | 30333/30399/30490 | 626/613/559 | over 49 |
|  | 0.5.0 | 7.8/3.4/3.4 | 39.0/6.3/6.1 | 0/0/0 | 35548/35267/35071 | 827/713/750 |  |
| Light, 10,000 | 0.6.0 | 2.2/2.1/2.4 | 4.6/3.9/4.7 | 0/0/0 | 2655/2656/2660 | 303/293/323 | 49 |
|  | 0.5.0 | 3.9/3.4/3.2 | 7.4/6.4/5.6 | 0/0/0 | 3324/3342/3294 | 356/362/306 |  |
| Surge, 90,000 | 0.6.0 | 911.0/965.7 | 27353.2/33693.8 | 3501379/3885230 | 2674/2848 | 92/94 | 49 |
|  | 0.5.0 | 20111.5 | 46538.9 | 8433563 | 3092 | 132 |  |

|  | 0.6.0 | 0.5.0 | Roofline |
|---|---|---|---|
| The guild bank's own p99 in ms, floor included | 208/208/208 | 212/247/246 | 175 |
| Writes a second completed in the surge | 166297/118381 | 97320 | 360000 |
| Percent refused 13 to 23 s after it | 0.0/0.6 | 82.0 | 0 |

**With large values, p99 is 95 to 123 ms over the floor, against 6 to 39.** The earlier run had 134,
so that is not noise. The uneven load's p50 is also worse in every run. We traced neither.

The overload of the first two earlier runs did not recur. The build and the host's load both
differed, so we cannot say which caused it. [Release 0.1.0](forty-machines-at-0.4.0.md#one-machine-three-times)
once took 195 µs in the reference run, and was not run again.

## The rooflines

With one node a region, [the roofline](new-data-path.md#the-roofline) is 49 µs for a write and its
read. We use it for every such load, although light load cannot fill its batches and large values
cost more to copy. At 49 µs, 32 cores would carry 650,000 writes a second.

These are the estimates as deployed, from unit costs measured on 0.5.0, for rounds of 2 ms:

| µs a write | Any client, any node | Clients that route and share connections |
|---|---|---|
| Redis sockets, with TLS | 17 | 6 |
| Five young stores | 14 | 14 |
| Commands and Lua | 7 | 7 |
| Parsing, hashing and copying | 6 | 4 |
| Links | 6 | 3 |
| Logs, wake-ups, entries and ticks | 10 | 10 |
| **In all** | **60** | **44** |

The run with routing shares no connections, so 44 is a little low for it. The guild bank's roofline is
the worst region's floor, and that of the surge is all that it offers.
