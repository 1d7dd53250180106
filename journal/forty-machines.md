# 600,000 writes a second on forty machines

Eight machines of 8 cores and 32 GB in each of five regions, 128 shards, `leader_regions = "us-east,us-west"`. Each machine also ran
a fortieth of the generator, against its own gateway. [docs/results.md](../docs/results.md) has the figures, and
[docs/forty-machines/](../docs/forty-machines) each second of each run. All are single runs, of builds that still
[filled log files in advance](disk-stalls.md).

**The rate is carried; the latency is not.** These machines' network is a tunnel in software, which takes 1.7 to 2 of each one's cores
and falls behind at about 25,000 packets or 130 MB a second. Their hosts took away up to 4 more cores. To tell that from our own
delay, every machine also pinged four others, which the kernel answers with no help from us:

| | ping over the link's delay: median | p99 | player writes over the floor: median |
|---|---|---|---|
| nothing running (ten machines) | 0 | 12 to 23 | |
| 150,000/s, default slots | 14 (8 to 24 by machine) | 42 (21 to 86) | 17 to 30 |
| 600,000/s for five minutes, `io_pace_us = 2000` | 8 (5 to 13) | 29 (23 to 44) | 38 to 82 |

A write waits for the slowest of three such round trips, and for the replies before it on its connection. So p99 within 25 ms was out
of reach here at any load. But the medians are far above the ping's too, and that part is ours: slots of 5 ms at each of four hops, chosen to
spare the tunnel, and leaders whose machines were 95% busy.

## What we tried

Runs of 20 s at 600,000/s. Ranges are over the five regions, in ms over the floor.

| | p50 | p99 | refused | Verdict |
|---|---|---|---|---|
| `io_pace_us = 4000`, cubic | 41 to 52 | 182 to 413 | 19,456 | The best of the short runs. |
| 2500, BBR | 48 to 78 | 605 to 1,426 | 125,513 | Worse: it keeps sending into a full tunnel. |
| 600, spaced by the rate of link writes; four machines that lost most to their hosts replaced | 36 to 65 | 242 to 834 | 166,982 | Spacing kept, for real networks. Its limit (30,000 then, now 50,000) is too high for this one. |
| 1200; the log on four connections; leaders on all threads | 35 to 60 | 224 to 1,208 | 110,510 | Kept; see below. Two more machines were then replaced. |

**One connection can't carry the log over a lossy path.** Two leaders fell further behind every second, to 330,000 unordered writes.
`ss` showed 5 to 7 MB unsent on each log connection, a window of about 30 packets, and hundreds of packets sent again. The fast path hid
it from players, but guild writes took seconds. With four connections to each peer the same two peaked at 138,000 and 47,000. In the
five-minute run, on other machines, no leader fell behind.

**Half of a leader's threads led nothing.** Two pinned regions took shards in turn, and so did four threads.

**A dead node's load fell on one other.** Every region dealt its shards out alike, so when a leader lost power, its opposite
number took all eight of its shards and could not carry them. Replies come in order, so a sixteenth of the shards slowed everyone.
Each region now deals differently, and they fall on eight machines:

| A leader's power cut for 15 s, writes under `ONCE` | done a second | us-east's median, 5 s after | 30 s after |
|---|---|---|---|
| dealt alike | 531,055 | 1,447 | 3,416 |
| dealt differently | 588,637 | 272 | 342 |

The price is more links that carry a log: up to 32 peers instead of 4.

## Not built

- **Send bodies across the ocean once.** An entry could point at the record that a witness already holds, which we estimate would
  take 40% off a leader's traffic. But from the leader's own region the record and the entry race each other to the same follower on
  different connections, and every lost race would stall the log for a round trip.
- **Fewer links.** Each gateway writes to 39 nodes, so packets are small. Relaying through the shard's owner in the gateway's own region
  would leave 4 long links and 7 short ones, for two more hops. This is what we would try next.
