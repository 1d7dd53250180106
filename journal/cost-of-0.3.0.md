# What a write costs in 0.3.0

[The new data path](new-data-path.md) was to halve the processor time of 0.1.0 (063d21b), and its
latency over the floor, at 100,000 writes a second. We compared the versions twice. These are the
medians of three runs in the [second comparison](#the-second-comparison), which was of ef8756ad.

| At 100,000 writes a second | 0.1.0 | 0.3.0 | Target | |
|---|---|---|---|---|
| Servers' processor time for a write, in µs | 194.1 | 163.9 | half | **missed**: 16% less |
| p50 over the floor, in ms | 13.5 | 6.4 | half | met |
| p99 over the floor, in ms | 113.7 | 109.1 | half | **missed**: no gain shown |
| Bytes between regions for a write | 3,598 | 2,534 | 2,650 | met |

At 60,000 writes a second, a write took 37% less processor time, and p99 fell from 13.4 to 8.0 ms.

## How we measured

```sh
source scripts/install.sh && need_build_tools && cargo build --release --locked
scripts/bench-in-ram 60000 9
scripts/bench-in-ram 100000 24
```

All five regions, the delay proxies and the generator shared one virtual machine with 32 AMD EPYC
cores, and the data was on a RAM disk. The machine ran nothing else, but its host had other tenants.
Each version ran three times, in turn, with 0.1.0 first. No run was left out. A cell has the three
runs in order. Latencies are of players' writes, over the floor, in the worst region.

## The first comparison

This was of 332d33ef, before the last changes to threads, at 100,000 writes a second. The machine's
cores waited 265 to 492 s for their host in each run, so both versions were overloaded.

| | 0.1.0 | 332d33ef |
|---|---|---|
| Servers' processor time for a write, in µs | 159.5, 163.6, 171.2 | 157.4, 168.9, 155.9 |
| p50, in ms | 6,468; 382; 593 | 99, 215, 28 |
| p99, in ms | 60,000; 2,738; 5,669 | 799, 812, 92 |
| Writes a second | 52,909; 100,267; 101,583 | 100,824; 99,752; 100,209 |
| Requests refused | 437,794; 162,458; 320,812 | 0, 588, 0 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Bytes between regions for a write | 3,823; 3,563; 3,657 | 2,783; 2,875; 2,653 |

The newer version fell less far behind, and sent fewer bytes. The ranges of processor time overlap.
A server that is behind gathers larger batches, so these times say little about one that keeps up.

## The second comparison

This was of ef8756ad, on a fresh machine whose host was much quieter.

### At 60,000 writes a second

| | 0.1.0 | 0.3.0 (ef8756ad) |
|---|---|---|
| Servers' processor time for a write, in µs | 263.2, 245.7, 234.9 | 156.8, 155.7, 138.4 |
| p50, in ms | 7.7, 6.3, 5.9 | 5.0, 5.0, 4.5 |
| p99 in the median second, in ms | 15.4, 13.6, 11.2 | 8.1, 8.4, 7.3 |
| p99 over the run, in ms | 16.4, 13.4, 12.9 | 8.0, 8.4, 7.5 |
| Writes a second | 60,003; 59,993; 60,153 | 60,025; 59,834; 60,106 |
| Requests refused | 0, 0, 0 | 0, 0, 0 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Writes on the fast path, in % | 98.57, 98.49, 98.60 | 98.91, 98.89, 98.93 |
| Bytes between regions for a write | 3,628; 3,634; 3,635 | 2,528; 2,535; 2,533 |
| Bytes to disk for a write, not counted alike | 8,985; 8,961; 8,444 | 6,869; 6,841; 7,372 |
| Lateness of the generator's sends at p99, in ms | 1.33, 0.65, 0.52 | 0.39, 0.38, 0.38 |
| Lateness of the delay proxies at p99, in ms | 1.01, 0.54, 0.47 | 0.29, 0.31, 0.32 |
| Cores that the generator used | 2.5, 2.4, 2.3 | 2.2, 2.2, 2.0 |
| How busy the machine was, in % | 65, 59, 57 | 39, 39, 36 |

### At 100,000 writes a second

| | 0.1.0 | 0.3.0 (ef8756ad) |
|---|---|---|
| Servers' processor time for a write, in µs | 197.3, 194.1, 192.1 | 173.0, 153.9, 163.9 |
| p50, in ms | 38.3, 13.3, 13.5 | 10.7, 6.0, 6.4 |
| p99 in the median second, in ms | 150.9, 34.7, 45.7 | 20.9, 10.9, 11.5 |
| p99 over the run, in ms | 387.7, 47.3, 113.7 | 334.4, 109.1, 15.1 |
| Writes a second | 101,200; 100,137; 100,079 | 101,996; 101,056; 100,137 |
| Requests refused | 0, 0, 0 | 0, 0, 0 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Writes on the fast path, in % | 93.20, 97.55, 97.58 | 97.69, 98.77, 98.66 |
| Bytes between regions for a write | 3,583; 3,598; 3,614 | 2,543; 2,534; 2,534 |
| Bytes to disk for a write, not counted alike | 7,141; 7,065; 7,173 | 6,743; 6,642; 6,808 |
| Lateness of the generator's sends at p99, in ms | 2.79, 1.75, 1.43 | 1.54, 0.69, 0.81 |
| Lateness of the delay proxies at p99, in ms | 1.99, 0.98, 0.94 | 1.30, 0.56, 0.74 |
| Cores that the generator used | 3.7, 3.8, 3.6 | 4.1, 3.8, 3.7 |
| How busy the machine was, in % | 80, 79, 78 | 73, 65, 68 |

### Both commands together, from outside the machine

| | 0.1.0 | 0.3.0 (ef8756ad) |
|---|---|---|
| Length, in s | 80.9, 78.0, 76.2 | 79.4, 79.3, 77.8 |
| Processor time of the whole machine, in s | 1,650; 1,573; 1,530 | 1,476; 1,386; 1,383 |
| Time that its cores waited for the host's, in s | 48.4, 4.8, 1.0 | 25.7, 1.8, 1.5 |

### What these runs show

- At both rates, every run of 0.3.0 beat every run of 0.1.0 in processor time, p50, the median
  second's p99, and bytes between regions. Those bytes fell by 30%.
- The gain in processor time shrinks with the rate, from 37% to 16%. A write in 0.1.0 gets cheaper
  as the rate rises, and one in 0.3.0 does not. We took no profile to find out why.
- The whole machine's processor time fell by 12% at the median. That includes the starts, the
  warm-ups, the final checks, the generator and the proxies.
- At 100,000, 0.3.0 still has bad seconds. In two runs, its p99 was ten or more times that of the
  median second, and in the second pair it was worse than that of 0.1.0. The host withheld only
  1.8 s from that run, so it is hardly the cause.
- Those two runs also completed 1 to 2% more writes than the offered rate. We guess that they were
  working off a queue from the warm-up, as [earlier runs](pacing-once.md#where-the-tail-comes-from)
  also began badly. We did not keep the figures of each second, which would tell.

### What they do not show

- We did not look for the highest rate that either version holds.
- The host withheld less from 0.3.0 in two of the three pairs, and 0.1.0 always ran first.
- Bytes to disk [cannot be compared](cost-of-0.2.0.md#what-they-do-not-show).
- Each version was driven by its own lab. There were no trades, no faults and no real disk.
- Neither build was [guided by a profile](profile-guided-build.md), which gains 18% by itself at
  70,000 writes a second.
