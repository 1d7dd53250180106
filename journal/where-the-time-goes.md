# Where the time goes

## The questions

One machine has no network between its nodes, and no node with dozens of peers. So only many can say:

1. Five machines and their generators: do the script, TLS and the sampling work, and how much disk is there?
2. Forty: at 600,000 writes a second with TLS, how much of a write's time over the floor, and of the machines' time,
   goes to computing, sending, the disk and waiting? What does a leading node's loss of power add?
3. Two: does one node carry its share for 30 minutes, when no other work shares its cores and disk?
4. 175: do two billion keys load, hold that rate with logins, and verify? Which machines are last, and why?

`scripts/trial` samples every machine each two seconds, and `scripts/trial-table` makes the shares below from that.
The machines are shared virtual ones with AMD EPYC cores. Their network is a tunnel in user space with packets of up
to 60,000 bytes, so it is dearer than a real one. Every figure is from a single run.

## Forty machines, before this release's work on speed

Forty machines of 8 cores ran d72a2b9f, built without link-time optimisation, with TLS and a password. 31 further
machines offered 600,000 writes a second and as many reads for 100 s, on 4.2 million players of three keys. A leading
node froze at second 55, and was killed and started at second 75. None of 127 million answers was wrong.

| Phase | Limit, and how it is counted | Half had finished | 90% | All | Why the last were last |
|---|---|---|---|---|---|
| Start | 1.3 s: six round trips of 220 ms, for TLS, agreeing and an election | 3.2 s | 3.7 s | 3.9 s | They waited for the others. |
| Load | 2.6 s: each node takes in 0.8 GB, at the tunnel's 300 MB/s | 24 s | 24 s | 25 s | All waited for nine steps of 2.5 s, with half their cores idle. |
| Read back | 1.7 s: 16 leaders send about 8 GB at that rate | 13 s | 15 s | 27 s | Its gateway's host took half of that machine's time. |
| Verify | | | | not begun | A follower was still being caught up after 60 s: see below. |

| A player's write, ms | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| Limit: the round trip to the nearest majority, which is the floor | 90 | 100 | 140 | 150 | 175 |
| Seconds 25 to 55: p50 over the floor | 175 | 108 | 98 | 108 | 62 |
| p99 over the floor | 10,044 | 388 | 702 | 455 | 363 |
| Seconds 55 to 75, with a leading node silent: p50 over the floor | 251 | 168 | 141 | 118 | 85 |
| p99 over the floor | 11,805 | 1,849 | 2,654 | 2,422 | 1,230 |

**The run missed.** It carried the rate, but 2% of the requests met a refusal, nearly all in us-east. In the first
25 s, while the leaders spread, more did.

| Seconds 25 to 55, the mean machine | 17 leaders | 23 followers | 31 generators |
|---|---|---|---|
| Computing in user space | 34% | 16% | 12% |
| In the kernel | 25% | 22% | 26% |
| Idle while the disk works | 0.8% | 1.1% | |
| Taken by the host | 6% | 19% | 10% |
| Idle, waiting for packets | 34% | 41% | 52% |
| Cores of the shards' threads | 1.67 | 0.49 | |
| Cores of the network threads | 0.73 | 0.63 | |
| Cores of the log and the store | 0.36 | 0.38 | |
| Cores of the tunnel and its helpers, which are the sending | 1.79 | 1.62 | 0.72 |
| Our threads that wait for a core | 0.96 | 0.39 | |
| Packets a second out | 27,500 | 22,900 | 19,900 |
| MB/s out, and written to the disk | 123, 110 | 41, 92 | 14 |
| Mean wait in a socket, for a worker, for the log, in a link and for a reply's turn, ms | 4.4, 2.5, 2.2, 1.9, 1.6 | 6.3, 1.5, 2.2, 1.3, 1.3 | |
| Mean wait behind the connection's earlier replies, ms | 61 | 55 | |
| One fsync, ms | 0.6 | 0.9 | |
| Ping within the region: p50 and p99 over the least, ms | 4, 70 | 4, 72 | 2, 48 |

- **The machines mostly waited.** A write cost 164 µs, so the load needs 98 of the 320 cores.
- **Packets queue in the tunnel.** A node of us-east sent up to 38,000 a second, and a ping next door then took up to
  35 ms at the median. A write passes a tunnel six times or more.
- **Replies come in order, so the slowest of sixteen leaders sets everybody's time.** That is the largest single wait.
- **The tail was two slower machines in us-east,** whose hosts took 44% and 52% of their time. They called themselves
  slow and gave their shards away, but stayed ready for clients. One refused 59,000 sends a second. Four other
  gateways there refused 8,000 to 16,000 each, with 17 to 41% of their time idle.
- **Leaders kept moving:** there were 268 handoffs in four minutes.

**A follower was caught up at 0.66 MB/s in an idle cluster.** Its rate follows the log's growth, and beyond that rises
only while its confirmations are within 5 ms of the quickest ever. On a starved machine they never are. A leader that
saw the backlog grow remembers that rate, but this one had taken over afterwards. Now any leader sends at least a
twentieth of the largest backlog that it has found each second.

We did not repeat the run with 0.5.0, to keep the machines' time for the full size.
