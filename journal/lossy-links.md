# One link that loses packets

## The problem

On forty machines at 600,000 writes/s, some clusters were 11 to 15 ms over the floor at the median.
Others refused 1% of requests, and kept writes waiting for up to a minute. The bad ones had two or
three us-east machines whose hosts took a core away, and those machines sent 100 to 250 packets a
second twice, where the best sent one.

A node has one connection to each peer for clients' requests and their answers. The busiest is from
us-east to eu, at about 17 MB/s, of which three quarters are the copies of writes for eu's witness.
TCP's rate falls with the square root of the loss, so that connection was the first to fall behind.
It then queued without bound, and eu's answers waited behind us-east's copies. Redis replies come in
order, so one such link of sixteen delayed nearly every connection of both regions. The log has four
connections to each peer, and kept up.

## What was tried

On the same forty machines, switched every 10 or 15 s within a run, two or three times each.

| Option | Result | Verdict |
|---|---|---|
| Write a link at once when 16 kB are queued, and close the shards' entries at different instants | It had looked better in one earlier run. In six more pairs us-east's median was lower three times and higher three times | Dropped. |
| Compaction at the idle scheduling class | No difference that we could tell from the noise | Dropped. |
| RocksDB's self-tuning rate limit, to smooth compaction | One run of two minutes: 1.1% refused, against 0.7% | Dropped. |
| BBR on the clients' connections, since it ignores loss; and on the log's too | Waits of 3 and 24 s remained, and asia's p99 went from about 150 ms over the floor to between 240 and 730 | Dropped. |
| Busy threads on cores of their own | A sixth as many packets were sent again, in the median us-east node | [Kept](pacing.md#cores-of-their-own). The worst node still lost as many. |
| Four connections for clients too | It would double a healthy node's packets, which these machines cannot afford | Not built. |
| **Do not send witnesses' copies on a congested link** | Below | **Kept.** |

A copy is the only message that a write can do without, because the ordered path completes it too.
So the link's own task asks the kernel every 10 ms whether bytes are waiting to be sent, and after
five such answers in a row the client leaves the copies out (`transport/src/connection.rs`). To the
protocol that is a lost message, which the simulator already covers.

## Measured

Five 8-core machines at 75,000 writes/s, which puts the same load on each link. The network dropped
0.4% of packets between us-east and eu for 25 s. The runs alternated. Latencies are of players'
writes, in ms over the floor, in the last 20 s of the loss.

| | Refused | Slowest write | us-east: p50, p99 | eu: p50, p99 |
|---|---|---|---|---|
| Copies always sent | 7.8% | 21 s | 74, 100 | 207, 17,112 |
| The same again; asia's generator did not start | 11% | 24 s | 75, 104 | 146, 21,749 |
| Copies left out | none | 0.56 s | 70, 96 | 32, 356 |
| The same again | none | 0.37 s | 48, 108 | 22, 142 |

**It does not cure every loss.** At 1.5%, eu's requests to the leaders in us-east are by themselves
more than one connection carries, and 11% of requests were refused. A node's health is judged by its
heartbeats, which have a connection of their own, so such a node is not called slow and keeps its
leaders.

## Wrong guesses

- I blamed compaction, because the worst seconds of one run fell within it. Runs with no compaction
  under way were as bad.
- I suspected a cap on a machine's bandwidth, since us-east's nodes send 143 MB/s and us-west's 120.
  But two of us-west's sent 170 for a while, with next to no loss.

## Spare connections

The case that was left uncured came back on twenty machines at 300,000 writes/s, with no fault of
ours. A host took three cores from one us-west machine, which then resent about 8 packets a second.
That was enough to hold its connection to asia below what asia's players sent. Of 18 million writes
233,000 were refused, and some waited 19 s. The node was never called slow.

Moving its leaders would not help much, since it is also a witness and an owner. But the limit is
TCP's for *one* connection, so we gave the link more. We dropped 1% of one us-east machine's
packets. These are single runs, and the figures are ms over the floor for us-east, us-west, eu, asia
and sa.

| Option | Under the loss | With no loss |
|---|---|---|
| One connection, at 300,000/s | eu's median rose to 397 ms. p99 was 174, 68, 307, 274, 55, and 83 to 90% of writes were fast | 98.4% of writes were fast |
| Four, which take the batches in turn, at 300,000/s (f8f5a50) | p99 was 106, 70, 69, 129, 46 | 97.5% were fast, and p99 was about 10 ms worse |
| **Four, of which the first that is not backlogged takes every batch**, at 260,000/s without link-time optimisation (f9c6eba) | The medians did not move, and about 95% were fast | 98.5% were fast |

Taking turns sends no more packets than one connection does, which had been our objection to four.
Its fault is that batches overtake each other all day. A write that reaches a replica before the one
that it follows takes the ordered path. With spares, a healthy link is exactly what it was, and only
a link in trouble pays that price (`transport/src/turns.rs`). The third row is at another rate and
on another build, so it shows that the backlog is gone, and does not rank the two designs under
loss.

A lost packet still delays everything behind it on its connection by a round trip. That is the p99
of a lossy machine, and only a transport without that order, such as QUIC's datagrams, would remove
it.

Links have since gained BBR on loss, and QUIC with parity. See
[ordinary-networks](ordinary-networks.md).
