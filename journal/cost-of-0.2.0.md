# What the fixes of 0.2.0 cost together

Several changes since 0.1.0 touch every write, among them its [deadline](deadlines.md) and the
[order within a tag](order-within-a-tag.md). We compared 0.1.0 (063d21b) with 0.2.0 twice.

The first comparison was just after the send deadline. At the median, a write took 2% more processor
time and 1% more bytes between regions. Latency was much worse in two of the three runs, and one of
those refused 1.1% of its requests. Those runs did not settle whether the code or the machine was
the cause.

The [second](#the-second-comparison) was of a208580, with five runs at each of two rates. **It found
no sign that 0.2.0 has worse latency, and it proves no gain.** This time it was 0.1.0 that fell
behind at 100,000 writes a second. A write took 0.6% more bytes between regions, and the whole
machine used 3.5% more processor time, though the servers' time for a write did not rise.

## The first comparison

### How we measured

```sh
source scripts/install.sh && need_build_tools && cargo build --release --locked
scripts/bench-in-ram 100000 24
```

That offers 100,000 writes and as many reads a second, for 24 seconds after a warm-up of 8. All five
regions, the delay proxies and the generator shared one virtual machine with 32 AMD EPYC cores and
128 GiB of memory, and the data was on a RAM disk. The machine ran nothing else, but its host had
other tenants. Each version ran three times, in turn, with 0.1.0 first. No run was left out.

### Every run

The three figures in a cell are the three runs, in order. Latencies are of players' writes, over the
floor, in the worst region. The last three rows were measured from outside the machine, and include
the cluster's start, the warm-up and the final check.

| | 0.1.0 | 0.2.0 just after the send deadline |
|---|---|---|
| Servers' processor time for a write, in µs | 187.9, 187.4, 189.7 | 192.6, 186.4, 191.9 |
| p50, in ms | 17.2, 24.4, 14.3 | 75.4, 142.2, 16.8 |
| p99 in the median second, in ms | 52.1, 79.0, 40.2 | 220.2, 647.3, 42.9 |
| p99 over the run, in ms | 63.3, 246.3, 203.4 | 517.7, 3,842.2, 202.6 |
| Writes a second | 100,013; 100,468; 100,449 | 100,625; 88,962; 100,305 |
| Requests refused, of about 4.8 million | 0, 0, 0 | 0; 54,159; 0 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Writes on the fast path, in % | 96.6, 94.0, 97.0 | 88.3, 82.5, 96.6 |
| Bytes between regions for a write | 3,592; 3,613; 3,610 | 3,653; 3,697; 3,635 |
| Bytes to disk for a write | 7,256; 7,340; 7,243 | 7,131; 7,096; 7,480 |
| Lateness of the generator's sends at p99, in ms | 2.6, 3.2, 2.2 | 3.3, 5.7, 2.2 |
| Length of the whole command, in s | 56.2, 51.3, 52.1 | 56.3, 60.5, 53.4 |
| Processor time of the whole machine, in s | 1,176; 1,069; 1,107 | 1,207; 1,197; 1,178 |
| Time that its cores waited for the host's, in s | 69, 91, 50 | 97, 199, 17 |

In the second run of 0.2.0, the generator gave up on 25,990 requests. With repeats, it got 53,651
errors that a shard was overloaded, 4,599 that a gateway was, and 5,191 that a send was held up
until its ONCE token might be gone. That last rule is in 0.1.0 too, and tokens lived only 8 seconds.

### What the runs show, and what they do not

- The median processor time for a write rose from 187.9 to 191.9 µs, or by 2.1%. The lowest figure
  of 0.2.0 is from its overloaded run, so it is no gain.
- That may understate the cost. The machine was 77 to 78% busy in all six runs, and a server that
  falls behind gathers larger batches, which are cheaper for each write. The whole machine's
  processor time rose by 8% at the median, and the ranges do not overlap. But that figure includes
  the generator and the proxies, and the runs of 0.2.0 lasted longer.
- This rate is close to the machine's limit. The lab called itself a bottleneck in all six runs, and
  an [earlier commit](results-before-0.1.0.md#one-machine) had a p50 of 49, 11 and 16 ms at this rate.
- For each version, p50 rose with the time that the host withheld, and the worst run lost twice as
  much as any other. That speaks for the machine as the cause.
- But with about the same time withheld, 91 and 97 s, p50 was 24 ms for 0.1.0 and 75 ms for 0.2.0.
  And 0.2.0 only drew level in the quietest run of all. That speaks for less headroom in 0.2.0.

The workload has no trades, and a RAM disk hides what syncs cost.

### Guesses at the causes

These come from reading the changes. We took no profile, and measured no change by itself.

- Each write carries a deadline to its leader and its witnesses, and its client works that out again
  before each send. This would explain some of the added bytes and processor time.
- A request now follows the newest incomplete write of its connection and tag, not only of its keys.
  More requests may therefore wait for one another once replies are slow.
- A write that reaches its leader behind the cutoff loses the fast path, and reads are logged when a
  lagging log has no cutoff ahead. Both add work to a shard that is already seconds behind. They
  could have deepened the second run's overload, but hardly have begun it.

## The second comparison

We compared 063d21b with a208580 at 50,000 writes a second, where the machine has slack, and again
at 100,000. The machine was a fresh one of the same kind, and the build command was the same. Each
run was these two commands:

```sh
scripts/bench-in-ram 50000 15
scripts/bench-in-ram 100000 24
```

Each version ran five times, in turn, with 0.1.0 first. No run was left out. A cell has the five
runs in order, and latencies are again over the floor, in the worst region.

### At 50,000 writes a second

| | 0.1.0 | 0.2.0 (a208580) |
|---|---|---|
| Servers' processor time for a write, in µs | 283.4, 261.2, 258.8, 268.7, 265.8 | 258.0, 253.9, 240.3, 271.6, 272.4 |
| p50, in ms | 5.9, 5.5, 5.4, 5.7, 5.5 | 5.4, 4.9, 4.6, 5.6, 5.7 |
| p99 in the median second, in ms | 12.8, 11.9, 11.2, 12.7, 11.9 | 12.6, 10.3, 10.0, 11.3, 11.4 |
| p99 over the run, in ms | 13.5, 12.6, 12.3, 12.5, 12.0 | 23.3, 13.5, 11.4, 11.6, 12.1 |
| Writes a second | 49,931; 49,934; 50,038; 50,146; 49,970 | 50,042; 49,952; 50,078; 50,027; 49,917 |
| Requests refused | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |
| Wrong answers | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |
| Writes on the fast path, in % | 98.71, 98.68, 98.71, 98.58, 98.69 | 98.46, 98.74, 98.71, 98.58, 98.67 |
| Bytes between regions for a write | 3,652; 3,651; 3,655; 3,644; 3,657 | 3,671; 3,672; 3,676; 3,674; 3,674 |
| Bytes to disk for a write, not counted alike | 6,330; 6,243; 6,510; 6,295; 6,234 | 7,071; 7,285; 7,058; 7,191; 7,362 |
| Lateness of the generator's sends at p99, in ms | 0.72, 0.87, 0.58, 0.69, 0.52 | 0.59, 0.42, 0.39, 0.56, 0.57 |
| How busy the machine was, in % | 56, 52, 51, 54, 52 | 51, 50, 47, 54, 54 |

### At 100,000 writes a second

| | 0.1.0 | 0.2.0 (a208580) |
|---|---|---|
| Servers' processor time for a write, in µs | 199.7, 192.0, 191.7, 198.0, 196.6 | 193.6, 192.4, 187.2, 195.3, 195.0 |
| p50, in ms | 105.6, 14.1, 14.1, 106.9, 29.8 | 20.1, 14.2, 11.3, 15.1, 12.8 |
| p99 in the median second, in ms | 294.4, 35.3, 39.1, 374.0, 95.2 | 57.5, 37.3, 30.7, 39.3, 34.9 |
| p99 over the run, in ms | 1,286.3; 41.9; 70.9; 443.7; 140.8 | 85.5, 55.7, 82.7, 51.4, 39.7 |
| Writes a second | 98,309; 99,946; 100,142; 100,565; 99,952 | 100,005; 100,098; 100,141; 100,090; 99,989 |
| Requests refused, of about 4.8 million | 42,099; 0; 0; 0; 0 | 0, 0, 0, 0, 0 |
| Wrong answers | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |
| Writes on the fast path, in % | 74.60, 97.67, 97.34, 89.33, 94.25 | 95.66, 97.12, 98.00, 95.83, 97.63 |
| Bytes between regions for a write | 3,755; 3,601; 3,599; 3,715; 3,583 | 3,615; 3,617; 3,635; 3,621; 3,621 |
| Bytes to disk for a write, not counted alike | 7,665; 7,236; 7,175; 7,201; 7,271 | 7,722; 7,627; 7,276; 7,569; 7,540 |
| Lateness of the generator's sends at p99, in ms | 2.15, 1.63, 1.54, 1.87, 1.97 | 2.38, 1.53, 1.17, 1.66, 1.50 |
| How busy the machine was, in % | 79, 78, 78, 80, 79 | 79, 78, 76, 80, 80 |
| The lab called itself a bottleneck | yes, no, yes, yes, yes | yes, no, no, yes, no |

In the first run of 0.1.0, the generator gave up on 22,098 requests. With repeats, it got 47,266
errors that a shard was overloaded. In one region, so many writes failed that the report gave no
p99, so the p99 in the table understates that run.

### Both commands together, from outside the machine

| | 0.1.0 | 0.2.0 (a208580) |
|---|---|---|
| Length, in s | 86.2, 82.3, 84.3, 84.7, 84.7 | 86.0, 85.7, 86.0, 86.2, 87.2 |
| Processor time of the whole machine, in s | 1,750; 1,635; 1,665; 1,721; 1,700 | 1,759; 1,743; 1,719; 1,810; 1,821 |
| Time that its cores waited for the host's, in s | 9.8, 8.7, 3.1, 11.5, 3.8 | 37.3, 1.2, 0.9, 4.7, 2.2 |

### What these runs show

- With slack, we cannot tell the versions' latencies apart. At the median of the runs, p50 was 5.5
  ms for 0.1.0 and 5.4 for 0.2.0, and p99 was 12.5 and 12.1 ms. The worst p99, 23.3 ms, was of
  0.2.0, in the run from which the host withheld the most.
- The worse latency at 100,000 did not come back. The median p50 was 29.8 ms for 0.1.0 and 14.2 for
  0.2.0, which is level with the two best runs of 0.1.0.
- Either version can fall behind at that rate. Over both comparisons, each had a p50 above 70 ms in
  two of its eight runs, and refused requests in one. So our guess that 0.2.0 has less headroom got
  no support. Three runs were too few so close to the machine's limit.
- Withheld time does not explain every bad run. 0.1.0 fell behind with only 10 and 12 s withheld,
  while 0.2.0 kept up with 37 s. We do not know what starts such a run.
- The servers' median processor time for a write was 265.8 against 258.0 µs at 50,000, and 196.6
  against 193.6 at 100,000. The ranges overlap, so the earlier rise of 2% is within the noise.
- A write sends 22 more bytes between regions at 50,000, or 0.6%. Those ranges do not overlap.
- The whole machine's processor time rose by 3.5% at the median, and was higher in all five pairs.
  The first comparison pointed the same way. The runs of 0.2.0 lasted 1.2 s longer, but we did not
  find where the time goes. This figure includes the starts, the warm-ups, the final checks, the
  generator and the proxies.

### What they do not show

- They do not show that 0.2.0 is faster. Its medians of latency at 100,000 lie within the ranges of
  0.1.0. The host also withheld less from it in four of the five pairs, and 0.1.0 always ran first.
- They do not prove that the host caused the first comparison's bad runs. The host was much quieter
  this time, and the commit was a later one. We have not compared the versions again on a noisy host.
- Bytes to disk cannot be compared. Since 4df7bfc, the count includes the log's last block each time
  that it is written again, and the copies that purges make.
- Each version was driven by its own lab. There were again no trades, no faults and no real disk.
