# What the fixes of 0.2.0 cost together

Several changes since 0.1.0 touch every write, among them its [deadline](deadlines.md) and the
[order within a tag](order-within-a-tag.md). We compared 0.1.0 (063d21b) with 0.2.0 just after the
send deadline. Later commits were not measured.

At the median, a write took 2% more processor time and 1% more bytes between regions. **Latency was
much worse in two of the three runs, and one of those refused 1.1% of its requests.** These runs do
not settle whether the code or the machine was the cause.

## How we measured

```sh
source scripts/install.sh && need_build_tools && cargo build --release --locked
scripts/bench-in-ram 100000 24
```

That offers 100,000 writes and as many reads a second, for 24 seconds after a warm-up of 8. All five
regions, the delay proxies and the generator shared one virtual machine with 32 AMD EPYC cores and
128 GiB of memory, and the data was on a RAM disk. The machine ran nothing else, but its host had
other tenants. Each version ran three times, in turn, with 0.1.0 first. No run was left out.

## Every run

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

## What the runs show, and what they do not

- The median processor time for a write rose from 187.9 to 191.9 µs, or by 2.1%. The lowest figure
  of 0.2.0 is from its overloaded run, so it is no gain.
- That may understate the cost. The machine was 77 to 78% busy in all six runs, and a server that
  falls behind gathers larger batches, which are cheaper for each write. The whole machine's
  processor time rose by 8% at the median, and the ranges do not overlap. But that figure includes
  the generator and the proxies, and the runs of 0.2.0 lasted longer.
- This rate is close to the machine's limit. The lab called itself a bottleneck in all six runs, and
  an [earlier commit](../docs/results.md#one-machine) had a p50 of 49, 11 and 16 ms at this rate.
- For each version, p50 rose with the time that the host withheld, and the worst run lost twice as
  much as any other. That speaks for the machine as the cause.
- But with about the same time withheld, 91 and 97 s, p50 was 24 ms for 0.1.0 and 75 ms for 0.2.0.
  And 0.2.0 only drew level in the quietest run of all. That speaks for less headroom in 0.2.0.

The workload has no trades, and a RAM disk hides what syncs cost.

## Guesses at the causes

These come from reading the changes. We took no profile, and measured no change by itself.

- Each write carries a deadline to its leader and its witnesses, and its client works that out again
  before each send. This would explain some of the added bytes and processor time.
- A request now follows the newest incomplete write of its connection and tag, not only of its keys.
  More requests may therefore wait for one another once replies are slow.
- A write that reaches its leader behind the cutoff loses the fast path, and reads are logged when a
  lagging log has no cutoff ahead. Both add work to a shard that is already seconds behind. They
  could have deepened the second run's overload, but hardly have begun it.

To settle it, compare the two at 50,000 writes a second, where the machine has slack, and then at
100,000 with more runs.
