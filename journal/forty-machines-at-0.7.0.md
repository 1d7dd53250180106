# 0.7.0 on forty machines

## The questions

One machine has no node with 39 peers, no host that takes cores away, and generators that share the nodes' processor. So only
forty can say:

1. At 600,000 writes a second with TLS, what are the slowest 1% waiting for: leaders that move, slow machines, rounds or the network?
2. How far do this release's changes bring p99 towards the limit, beside the code before them on the same machines?
3. Are 1,200,000 writes a second carried with none refused?

## The answers

**Both targets are missed.** The new code refused less than the old in five of six pairs, and never as much as the old did at its worst. But its p99 was
0.7 to 7.5 s over the floor, where the target is 25 ms beyond a ping, and the machines' noise hides any gain in it. It also
[loses connections](bugs/H7863-a-node-closes-a-burst-of-new-connections.md) that the old code kept. So we did not ask for the full size.

## The machines

We had three sets, each of forty shared virtual machines of 8 cores and twenty generators of 6. There were 256 shards, TLS, a password and 4.3 million
players of three keys. Tokens lasted 60 s. Each run of `scripts/trial` began a new cluster, and offered 600,000 writes a second and as many reads through any
node, for 24 to 50 s after a warm-up of 8. The network is a tunnel in user space, which takes 1.6 cores of each node. In the first and third sets, some hosts took 30 to
56% of their machine's time, and which ones changed from minute to minute. We replaced no node, and gave players to all of them.

*Before* is 46caaa30 and *after* is 5ffb62e7. *Linked* builds have link-time optimisation and a stale profile. **No answer was wrong in any run.**

## Every run

Times are ms over the floor in the worst region. A run has about 48 million requests for 40 s. Handoffs include the start and the players' creation, in which
about 128 shards spread. Runs of one set alternated.

| Set | Build | p50 | p99 | Refused | Lost a connection | µs a write | Handoffs |
|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 432 | 13,886 | 5,188,851 | | 173 | 401 |
| 1 | Before the first bug fixes of 0.7.0 | 685 | 3,891 | 741,699 | | 214 | 421 |
| 1 | Before, two runs | 645, 1,227 | 2,376, 5,186 | 219,726, 1,138,087 | | 215, 219 | 337, 453 |
| 1 | Before, with leaders in all five regions | 219 | 1,297 | 90 | | 224 | 291 |
| 1 | Before, linked | 10,044 | 28,516 | 2,823,948 | | 187 | 505 |
| 1 | Before, linked, with routing | 78 | 3,422 | 97,123 | | 167 | 277 |
| 2 | Before | 424 | 4,048 | 546,175 | 0 | 218 | 450 |
| 2 | The first new placement, and [a whole buffer](buffers-for-slow-leaders.md) | 138 | 455 | 0 | 0 | 217 | 375 |
| 2 | That, with `batch_interval_us = 6000` | 160 | 1,608 | 0 | | 208 | 330 |
| 2 | That, with routing | 65 | 198 | 0 | | 210 | 188 |

| Set 3, three runs each | p50 | p99 | Refused | Lost a connection | µs a write | Handoffs |
|---|---|---|---|---|---|---|
| Before | 659/175/1,091 | 7,069/1,980/21,750 | 1,113,356/138,813/5,632,363 | 0/0/0 | 211/214/205 | 298/327/399 |
| After | 766/185/187 | 7,504/1,484/732 | 250,635/12,928/0 | 323,886/80,412/26,432 | 221/216/215 | 356/464/202 |
| After, with a whole buffer | 325/218/603 | 5,005/4,538/10,248 | 80,241/6,326/213,499 | 292,537/164/65,106 | 214/219/219 | 291/242/386 |
| Before, linked | 305/897/8,503 | 1,616/10,166/21,914 | 3/749,393/1,097,845 | 0/0/11,491 | 163/173/172 | 274/531/856 |
| After, linked | 243/708/186 | 3,841/6,722/2,132 | 4,600/47,161/0 | 3,919/133,419/4,658 | 168/176/169 | 375/232/204 |

One generator missed its start in the second run of *after*. The third linked run of *before* has the reports of only 78% of the load, and its partner ran
nine minutes later. Several further runs failed by our own scheduling, and have no figures. The second linked run of *after* completed only 544,000 writes a second.

**A whole buffer is no better here than the one that we kept.** Set 2 was less starved than the others, so its good runs say little of the code that was kept.

Two single runs of the linked *after* had routing:

- **A leading node froze, and was started 15 s later.** us-east's generators did not start, by our mistake, so the load was 420,000 writes a second. Outside the ten seconds
  around the freeze nothing was refused, and p50 was 47 to 77 ms. In them 8,785 requests were refused, and the slowest write took 8.5 s. 0.6.0 had refused none on other machines, and taken 2.8 s.
- **Twice the peak** completed 949,000 writes a second. 15% of the requests were refused, and 891,249 lost their connection.

## Where the time goes

These are the first linked run of *before* and the third of *after*. The runs differ by more than the builds do.

| Phase | Limit, and how it is counted | Before: half; 90%; all | After |
|---|---|---|---|
| Start | 1.3 s: six round trips of 220 ms | 3.1; 3.4; 3.5 s | 3.2; 3.9; 4.0 s |
| Read back | 1.7 s: 8 GB from 16 leaders, at the tunnel's 300 MB/s | 7.2; 9.8; 11 s | 5.7; 7.4; 8.1 s |

| A player's write, ms | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| The floor | 90 | 100 | 140 | 150 | 175 |
| Before: p50; p99 over it | 190; 616 | 195; 640 | 305; 1,616 | 145; 1,088 | 76; 545 |
| After: p50; p99 over it | 186; 1,998 | 161; 1,940 | 154; 1,873 | 112; 2,132 | 69; 1,748 |
| After: p99 in the median second | 366 | 347 | 358 | 246 | 221 |

The limit is the floor and what a far ping took over its least, which at a leader was 13 ms at the median and 104 at p99 before, and 10 and 103 after.

| The mean machine | Before: 11 leaders | 29 followers | After: 18 leaders | 21 followers |
|---|---|---|---|---|
| Computing in user space | 45% | 18% | 38% | 18% |
| In the kernel | 27% | 24% | 25% | 23% |
| Idle while the disk works | 1.0% | 1.7% | 1.3% | 1.6% |
| Taken by the host | 7% | 14% | 10% | 15% |
| Idle | 20% | 42% | 26% | 43% |
| Cores of our program | 4.1 | 1.8 | 3.5 | 1.7 |
| Cores of the tunnel and its helpers, which are the sending | 1.7 | 1.6 | 1.6 | 1.6 |
| Our threads that wait for a core | 1.9 | 0.4 | 1.2 | 0.3 |
| MB/s out, and written to the disk | 167, 130 | 39, 112 | 116, 130 | 38, 106 |
| Mean wait in a socket, for a worker, for the log, in a link and for a reply's turn, ms | 4.4, 4.0, 3.9, 3.4, 1.9 | 1.2, 0.4, 1.5, 0.6, 0.4 | 3.5, 2.7, 6.2, 3.0, 1.5 | 1.6, 0.6, 2.1, 1.2, 0.6 |
| Mean wait behind the connection's earlier replies, ms | 137 | 154 | 171 | 141 |

The last leader before was a slower processor, whose stages waited 22 ms where the median's waited 17. After, it was a machine that lost 48% to its host and
still led 11 shards. Its stages waited 81 ms, against 13.

## What stands in the way

1. **Replies come in order, and each connection visits every leader.** That wait is ten times all the others together. So any one of eighteen leaders that stumbles
   is everybody's tail, and [the buffers](buffers-for-slow-leaders.md) cannot change that for replies. With routing, the same build on the same machines had a p50 of 65 ms
   in place of 138, and a p99 of 198 in place of 455.
2. **Leaders have too little room.** They are a quarter idle on average, and a host takes more than that from some machine in most minutes. A write costs about 170 µs, or 215 without
   link-time optimisation, where 0.5.0 took 173 without it. The profile is flat: copying has 8%, fresh pages 5% and the allocator 5%.
3. **A slow node still herds.** In the second linked run of *after*, one gave all 16 shards to one partner within a second, which then overflowed. That run never recovered.
4. **The machines are no instrument for 25 ms.** A ping's own p99 is 100 ms over its least.
