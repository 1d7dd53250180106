# Where the time goes

This page is of 0.6.0. [The tables for 0.7.0](forty-machines-at-0.7.0.md#where-the-time-goes) have a page of their own.

## The questions

One machine has no network between its nodes, and no node with dozens of peers. So only many can say:

1. Five machines and their generators: do the script, TLS and the sampling work, and how much disk is there?
2. Forty: at 600,000 writes a second with TLS, how much of a write's time over the floor, and of the machines' time,
   goes to computing, sending, the disk and waiting? What does a leading node's loss of power add?
3. Two: does one node carry its share for 30 minutes, when no other work shares its cores and disk?
4. 175: do two billion keys load, hold that rate with logins, and verify? Which machines are last, and why?

`scripts/trial` samples every machine every few seconds, and `scripts/trial-table` makes the shares below from that.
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

## The full size

[The second try](full-size-trial.md) carried the rate.

175 machines of 4 cores held 40 million players of 50 JSON keys: two billion keys and 1.5 TB, in 12.3 GB a node. We
chose them from 207, by a short test of their speed. There were 280 shards, TLS and a password, and 4,000 MB of memory
for each node. 29 further machines made the load. No build had link-time optimisation. Nearly all of the loading ran on
f9ffb635 with the changes for [growth](growing-to-175-nodes.md). Then all nodes were killed, and b74df3d3 ran the rest.

**The trial missed its rate, and found a crash.** It ran for 12 minutes in place of 15, since our machines' time ran out.

| Phase | Limit, and how it is counted | Half had finished | 90% | All | Why the last were last |
|---|---|---|---|---|---|
| Start | 1.3 s, as above | 5.7 s | 18 s | 19 s | The nodes were ready, and the generators waited for every shard to be whole. Starved machines were slow with their handshakes. |
| Load | 140 s: each node takes in 43 GB at 300 MB/s. At the 1.8 cores' worth that it cost, 800 s with all four | 1,718 s | 1,745 s | 1,769 s | All moved in steps, and each step waited for shards on machines that lost 40% to their hosts. |
| Restart of all, until a node was ready | 1.3 s, and about a second to open the store | 4.8 s | 7.5 s | 29 s | Not examined. Four replicas of one starved node needed snapshots, and had not got them after two minutes. |
| Warm, at a third of the rate | 42 s, as scheduled | 77 s | 78 s | 78 s | The caches were empty, and even that rate was refused in part. |
| Run | 720 s | 720 s | 720 s | 720 s | It ends by the clock. |
| Rebuild of an emptied node | 43 s: 13 GB at 300 MB/s | | | over 1,050 s | It took in 9 MB/s under the overload. Four or five of its eight replicas were whole when we stopped. |
| Read back | 2 s: 11 million players of 2 kB, from 150 leaders | 186 s | 216 s | 220 s | The backlog drained first, and `verify` ran meanwhile. us-east was last, and one of its generators gave up. |
| Verify, by shards | 60 s: 43 GB a node, at our earlier 190 MB/s for each of four cores | about 110 s | not reached | not reached | 222 of 280 were alike after 230 s. The others lacked a replica, or its hash from a starved machine. |

The load's times add up both builds' parts. For its first two minutes it used the default path. It then ran with
`write_path = direct`, which halved what was logged, and from its tenth minute with leaders in all regions.

| The run, 600,000 writes a second and as many reads, with 2,300 logins | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| Limit, ms | 90 | 100 | 140 | 150 | 175 |
| p50 over the floor, at the median generator, ms | 12,468 | 10,296 | 10,395 | 10,221 | 10,114 |
| p99 | failed | failed | failed | failed | failed |

It completed 499,000 writes and 313,000 reads a second, and 47% of the requests met a refusal. With leaders in two
regions it completed 379,000 writes a second. At second 150 we let all five lead, which brought 540,000. A leading node
froze from second 90 to 120, and the overload hid what that cost.

**None of 599 million answers was wrong.** Nor was the final state of 10 million players, which 28 of the 29 generators
checked to the end. All 400,008 sampled players were as they had been loaded. `verify` showed us no difference, but
compared only four shards in five.

| The mean machine | Loading: 150 leaders | Seconds 313 to 713: 153 leaders | 22 followers | 29 generators |
|---|---|---|---|---|
| Computing in user space | 39% | 42% | 29% | 29% |
| In the kernel | 31% | 35% | 28% | 31% |
| Idle while the disk works | 1.1% | 0.7% | 0.6% | |
| Taken by the host | 10% | 11% | 26% | 15% |
| Idle | 19% | 11% | 16% | 26% |
| Cores of the shards' and network threads | 0.60 | 1.29 | 0.82 | |
| Cores of compaction | 0.83 | 0.28 | 0.34 | |
| Cores of the tunnel and its helpers, which are the sending | 1.07 | 1.27 | 1.00 | 0.82 |
| Our threads that wait for a core | 2.3 | 3.5 | 4.5 | |
| Packets a second out | 6,500 | 10,700 | 7,500 | 28,000 |
| MB/s out, and written to the disk | 37, 101 | 23, 38 | 10, 33 | 26 |
| Mean wait in a socket, for a worker, for the log, in a link and for a reply's turn, ms | | 40, 7, 6, 22, 11 | 145, 5, 12, 46, 19 | |
| Mean wait behind the connection's earlier replies, ms | | 5,757 | 5,438 | |
| Ping within the region: p50 and p99 over the least, ms | 4, 62 | 7, 95 | 19, 206 | 6, 67 |

- **Here the machines were busy, and the disks were not.** A write cost 619 µs, against 164 on forty. A node completed only
  3,000 writes a second, over 34 links in its region, so little could be gathered. It also refused 5,600 sends a second,
  and [idled](growing-to-175-nodes.md#on-real-machines) at a core. A profile of the shards' threads was flat.
- **The data was not the cause.** Only three requests in a hundred writes were cold.
- **The stragglers were slower machines.** The worst leader lost 41% to its host, and its stages waited 507 ms where the
  median's waited 66. About 43 nodes called themselves slow at any time. The run had 484 elections and 2,586 handoffs.
- **Five nodes crashed** with [a stack overflow](bugs/H6300-overdue-cold-write-overflows-the-stack.md), which is fixed.
- **The newer build did worse under this overload.** f9ffb635 ran 592,000 writes a second for 90 s before we stopped it,
  with 8 elections, and refused 391,000 sends a second. That was with `write_path = direct` and five leading regions,
  so the comparison is not a fair one. Under the bulk load the newer build held 204 elections in 40 s, and the older 33
  in 20 minutes. Two causes in the rounds of threads were found afterwards.

### For the next try

- Use fewer and larger machines. Their disks set our number, so each of ours had too few cores to spare for its tunnel.
- Offer a rate that the cluster carries before the peak, and time the failures and the rebuild at that rate.
- Find out why a rebuild is so slow on busy machines, and what holds the gigabyte that no metric names.
- Pass `--verify`. We ran it by hand, so the script stopped the nodes in the middle of it, and we had to start again.
- Copy all programs before the clock runs. One late copy to 206 machines cost five minutes.

## One node's share

One machine of 8 cores had a control group of 2,400 MB, and another made the load. The players had 50 JSON keys, and
there were 290 logins a second at the full rate.

| Writes a second, and as many reads | Store | Build | Completed | µs a write | Refused |
|---|---|---|---|---|---|
| 75,000 for 180 s, from cold caches | 1.7 GB | f9ffb635 | 74,500 | 86 | 1.5 million |
| The same | 9.4 GB | f9ffb635 | 44,800 | 112 | 23 million |
| 75,000 for 100 s, after a short warm-up | 1.4 GB | 550ad6e7 | 71,200 | 80 | 6.1 million |
| The same | 8.9 GB | 550ad6e7 | 50,900 | 116 | 8.4 million |
| 37,500 for 14 minutes, with half the logins and 262,000 active players | 10 GB | 550ad6e7 | 37,600 | 147 | 196,000, all in the first 18 s |

**The full share missed,** so we did not run it for 30 minutes. The machine was full at 6 cores of ours beside its tunnel,
and the generator was late too. Under the overload fewer reads were completed, which flatters the cost of a write. At half
the rate the median write took 23 ms, the process stayed at 1.7 GB, and no answer was wrong.
