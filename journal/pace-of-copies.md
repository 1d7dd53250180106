# The pace of a copy, over real packets

## The problem

At [the full size](full-size-trial.md) a rebuild took 600 s where the disk allowed 57, and one node took in 9 MB/s. [Tables and a
tolerance for jitter](quick-rebuilds.md) followed, but the lab's proxies end each TCP connection nearby. So the pace had never seen
a long round trip.

We ran three regions over the lab's real packets, with TLS, links of 1 Gbit/s with 50 ms of queue, 8 shards, and 4 to 4.6 GB of
JSON, which is 1.2 GB of store and 2.4 to 2.7 GB on the wire. So the link allows 19 to 22 s. The stores were on a RAM disk. All nodes, the wire and
the generator shared six cores, of which others took 20 to 50%, and nothing had link-time optimisation. The cluster's best rate was not
searched for, but 19,000 writes a second overloaded it, and 12,000 nearly did. `onetrip-lab experiment rebuild` now tells the same stories.

## Where the time went

| Link | Whole after | Why |
|---|---|---|
| 90 ms | 34 s | It swung between 60 and 115 MB/s, and its first overshoot lost 6,300 packets. |
| 200 ms | 58 s | It stayed at its least rate of 4 MB/s for 10 s, and under 40 for 20 more. |
| 90 ms, with the jitter of the full size | 57 s | It stayed near 12 MB/s for 30 s, as the node of the trial had. |

A copy also took 8 to 11 ns of processor time for each byte at the source, and 8 to 10 at the receiver. Packing JSON is nearly half of the
former, and zstd and unpacking are most of the latter.

The old pace's test gave it the delay of the moment. A real one gets the least of eight smoothed delays, which lags. With that in
the model, it overshot, took the long queue for a longer route, and kept a queue of up to 800 ms for half of the time.

## What we tried

The shares are of a link of 125 MB/s in the model. The jitter has a median of 7 ms and a p99 of 95.

| Rule | Outcome |
|---|---|
| **The rate falls at once in proportion to the delay, as under a window** | Kept. An overshoot then makes a bounded queue, so the judgement can be slow. The longest queue fell from 843 ms to about 40. |
| Cut by only what the queue says, after a fixed 1.5 s | It used 97%, but queued for up to a fifth of the time. |
| **Cut by a further quarter, and stay for long near that rate** | Kept. It uses 84 to 88%, and queues for 1% of the time or less. |
| **Wait three times as long as jitter has lately lasted** | Kept. Without it, jitter of 400 ms left it a quarter of the link or less. |
| Those alone, on real packets with jitter | 59 s, so no gain. A trace showed that smoothed delays seldom come within 4 ms of their least, and that each false cut made the next one lower. |
| **Excuse up to 7 ms more if the delay keeps falling, and distrust a cut that is far below the last** | Kept. Over 24 series of jitter it used 45 to 86%, where the old pace used 12 to 72%. |

We chose the constants by random searches in the model. With jitter, the copy's own queue is over 10 ms for a quarter of the time, and
30 to 110 ms at p99. The old pace's was 350 to 900 in the series in which it got near the link's rate.

## Results

The times are from the node's start until every shard was whole, each with the share of the link that was used meanwhile. The data grew
from run to run. No answer was wrong, and nothing was refused.

| Link, and writes a second | Before | After |
|---|---|---|
| 90 ms with jitter, 5,200 | 57, 56 and 54 s; 33 to 41% | 43, 38 and 38 s; 51 to 59% |
| 200 ms, 5,100, with the first form of the new pace | 58 s; 33% | 39 s; 51% |
| 90 ms, 9,000 | 34 and 41 s; 56% | 38 and 40 s; 57 to 60% |

So half of the link is now reached on all three, but nothing is gained on the easy one, where the six cores were full. **The players' p99
still rises there.** In the median second it was 105 to 123 ms over the floor, against 103 to 109 before, and about 50 with no copy. Both ends of the
copy share their cores here, which they would not on real machines. Over 200 ms, the run's p99 fell from 196 ms over the floor to 84.

The lab's experiment has run once, on cores that builds kept 99% busy. It then used only 19% of the link, and 35% with jitter.

## The players

We changed the priority of all the copies' threads every two seconds in one run, at 9,000 writes a second. Without a copy, a write
from us-east had a median of 87 ms and a p99 of 120.

| Their priority | Cores for sending | Median, ms | p99, ms |
|---|---|---|---|
| 5 steps nicer, as before | 1.6 | 160, 122, 154 | 308, 186, 223 |
| The same with slices of 20 ms | 1.6 | 120, 117 | 171, 179 |
| 12 steps nicer | 1.3 to 1.6 | 104, 94, 153 | 170, 119, 229 |
| `SCHED_IDLE` | 0.8 | 105, 100 | 226, 129 |

A source's threads are now 10 steps nicer, as compactions are. The results above show no gain from that, perhaps
because the receiver's are not. `SCHED_IDLE` would never end a copy on a full node.

## Two small changes

- A table that is due while flushed files are being merged now stays open, where its copy used to stand still. Our runs merged for
  under a tenth of the time, so its gain is not measured.
- Unpacking writes into a slice. That takes 1.25 to 1.4 ns a byte in place of 1.35 to 1.9, by the compiler's settings. A profile had
  promised far more, but had put zstd's time under `memmove`.

## A follower that was away

After 15 to 20 s away it was whole in 6 to 15 s, of which its start took over 2. It gets twice what the log grows by and little
more, which was about a tenth of the link. The players' p99 did not rise meanwhile. We let [its pace](catching-up.md) excuse
jitter too. That took 9.0 and 6.6 s against 8.0 and 7.6, so we left it out. Such backlogs are only 40 to 70 MB, and a long absence was not tried.

## What stands in the way

- **Processor time, on a link of more than about 1 Gbit/s.** With no bottleneck the copy levelled off at 235 MB/s of cells, which is
  65 MB/s of store. So half of a disk of 300 MB/s would take several cores at each end. With `compress_links = false` it reached
  285 MB/s, and the source took 19 s of processor time in place of 35. Packing only while the link is the limit would gain that, but
  nearly doubles the bytes, whose cost on a real network we do not know. Sending the tables as they are would need almost none, but
  their sizes would tell what [TLS is there to hide](packed-json.md).
- **The start.** The rate takes 4 s to reach 100 MB/s over 90 ms, and 15 s over 200 ms.
- **Loss, under jitter.** The copy's queue can then outgrow the link's 50 ms, and CUBIC takes tens of seconds to recover.
- No real disk was read, and nothing here has run at the full size.
