# Why trades missed their targets on real processes

[trades.md](trades.md) ends with targets that were met in simulated time and missed on real
processes. This is the search for the causes.

## Two causes, measured apart

At 20,000 writes/s the leaders had spread over two regions, 70 ms apart. And a Redis connection's
replies come in order, so a write that waits for a lock delays those behind it. The simulated market
now has both: `cargo run --profile sim -p onetrip-sim --example market "5% trades, as the
lab"`, and the same with `50%` or with `, leaders apart` added. Its "in order" row puts the plain
writes on connections of 50 requests a second, as the lab does. Each figure is the p99 of the worst
region in ms, from one seed; for plain writes it is over the floor.

| 20,000 writes/s | leaders | plain | plain, in order | trades | reads of two players |
|---|---|---|---|---|---|
| 5% trades | apart | 1 | 51 | 368 | 521 |
| | together | 1 | 36 | 311 | 242 |
| 50% trades | apart | 120 | 172 | 513 | 897 |
| | together | 78 | 99 | 409 | 242 |

The reads' miss is all due to the distance between leaders. With 5% trades, the plain writes' miss
is mostly due to connections: fewer than one write in a hundred meets a lock, but each delays a few
others. No server can reorder those replies, so a client that minds needs more connections.

The other remedy costs trades a commit. A staged decision locks both players, and the two-commit way
only one. With `--unstaged`, the 5% case is 13 ms over the floor in order, but every trade takes 90
ms longer. We tried staging only where no key had been written twice in 2 s, and dropped it: the
median trade took the 90 ms, the 5% case was still 30 over, and the 50% case rose to 119. If one
side offers its lock and the other declines, that lock keeps writes out for two commits.

Real processes agree on the direction. The machine's host was taking 40 to 60% of its processor
time, so we could offer only 4,000 writes/s, and even the median write was 40 ms over the floor. One
run each of `scripts/bench-in-ram 4000 9 --nodes-per-region 3 --set leader_regions=... -- --workload
market`:

| leaders | `--connections` | plain p50, p99 over the floor | trades p99 | reads p99 |
|---|---|---|---|---|
| us-east, us-west | default, about 32 | 43, 176 | 506 | 931 |
| us-east, us-west | 384 | 48, 135 | 494 | 1,082 |
| us-east | default | 39, 120 | 415 | 451 |
| us-east | 384 | 39, 102 | 405 | 435 |

## Leaders stay together amid trades

Leaders spread when a node is a third busy. Now a node whose gateway sees 1% of its commands span
shards says that it *wants leaders together*, unless leading all its shards would take it past 70%.
Spreading does not change that estimate, so the relief does not bring the leaders back.

A first version raised the threshold for being busy instead. But that also sets how much queueing
makes a node slow, and a node at half its capacity would have been judged as an idle one. The price
of the rule is less room for a surge. A busy node whose own gateway sees no trades still spreads its
shards. **It has not been measured at 20,000 writes/s on real processes,** so we do not know whether
three nodes stay under 70% there, least of all with 50% trades.

## Contended trades

With ten clients among four keys (`--example contention 192`), 174 of 51,297 sends took over 3 s.
Traces showed too many turns, and two kinds of stall.

- **Jobs that could have shared a turn took one each.** A job stayed out of a batch that would not
  make its hottest key the home. That spares a bank, but gains nothing on a key that is fought over.
  On such keys every waiting job now joins, and a new one waits a tick for what was pipelined with
  it.
- **A refused early lock left claims.** Their release could be behind the same client's next lock,
  which was waiting for those claims. It now leaves nothing.
- **A lock behind its own client's is in no leader's queue,** so no leader saw a circle through it,
  and only a timeout ended that. Such an attempt may now lock no other shard. And if its home gives
  up on it, it tries again as before, instead of taking its steps one by one while everybody waits.

| Ten clients | runs | sends | over 3 s | p99, ms | slowest, ms |
|---|---|---|---|---|---|
| before | 32 | 8,647 | 20 | 2,660 | 3,480 |
| only: all gateways pick the same home among contended keys (not kept) | 32 | 8,239 | 31 | 2,835 | 3,656 |
| larger batches | 48 | 13,830 | 3 | 2,264 | 3,119 |
| and both stalls ended | 96 | 28,026 | 0 | 2,088 | 2,828 |
| **and the wait for a tick** | 192 | 56,222 | 0 | 1,989 | 2,987 |
| and one attempt at a time for each gateway (not kept) | 96 | 28,225 | 6 | 1,949 | 3,203 |

The margin is thin, and it is no bound: the wait is a queue, and grows with the number of gateways.
With four clients the slowest of 42,940 took 1.9 s.

## Pipelined reads

On real processes, reads of a bank and two wallets starved when they were pipelined on one
connection: `scripts/bench-in-ram 2000 9 --nodes-per-region 3 --set leader_regions=us-east --
--workload deposits --squad 2 --snapshot-rate 200`. In the simulator they did not. A trace of each
batch's outcome showed why.

- **The script reads a field, `gold`, that no argument names.** The bank is too large to travel
  whole, so a batch stopped at its first read. That read was repeated alone, and the next batch
  stopped at its first. So a connection got one read for two round trips. The simulator's reads were
  MGETs, which lack nothing.
- **Each batch waited for the one before.** So batches grew to a hundred reads, whose keys would not
  stand still, and those fell back on locks.

Now a batch reports what all its reads lack, and is repeated as a batch. Names that the script
spells out are guessed, so the common case needs no repeat. And batches run side by side, 45 ms or
more apart. Each answer names its instant by its last peek, and is believed only if that came after
the last peek of the batch before it, at the same leader. Otherwise it is repeated, with all behind
it. The model checks that rule, and both ways of breaking it are caught by random schedules.

| Real processes, worst region | reads' p50 | p99 | refused | deposits' p99 |
|---|---|---|---|---|
| before, one run | 1,471 ms (all regions) | over 10 s | 31 | 628 ms |
| after, two runs | 322 and 296 ms | 886 and 519 ms | 0 | 340 and 331 ms |

That p99 still misses two round trips. The machine's host was delaying hops by milliseconds, which
we suspect makes batches overtake each other.

`sim/tests/pipelined_reads.rs` offers such a load for 24 s. In simulated time, with batches 25 ms
apart, its reads' p99 was 270 ms, or 498 ms if the script computes the field's name. With leaders in
two regions it is 1.8 s, and none is refused. A round then takes 140 ms, so batches seldom stand
still and the reads take locks. That misses two round trips, and is one more reason to keep leaders
together.

## On five real machines

Each 8-core machine ran its region's three nodes and three generators, at 20,000 writes/s in all,
for 30 s at 22cadea. A trade's two players were always of one region. Latencies are of players' own
writes, in ms over the floor, from the best region to the worst. No run refused anything or gave a
wrong answer.

| Flags | p50 | p99 | Trades' p99, ms | Reads of two players, p99, ms |
|---|---|---|---|---|
| none | 6 to 9 | 22 to 48 | | |
| `--abroad 0.02 --lobbies 0.1` | 7 to 11 | 24 to 30 | | |
| `--workload market` | 9 to 13 | 32 to 56 | 244 to 318 | 165 to 316 |
| `--trades 0.5 --pair-reads 0.05` | 50 to 84 | 640 to 920 | 2,000 to 4,400 | 2,400 to 2,800 |

Writes from abroad and lobbies cost next to nothing: a player's write after one from abroad, and a
mover's third, were as quick as any other. But plain writes are already over the targets here,
because three nodes' threads wait for eight cores about as long as they run. With half the writes
trades, us-east's machine was full, so leaders spread, and locks were then held across a continent.

Against 5,000 deposits a second into one bank, pipelined reads of it took 274, 369, 448, 607 and 367
ms at p99 from the five regions. Two round trips are 180, 300, 300, 320 and 360. The slowest took
895 ms, so none starves.

## On one quiet machine

`scripts/bench-in-ram 20000 12 --nodes-per-region 3 -- FLAGS` on 32 cores, three runs at 56c09de, in
the worst region. [The results of that time](results-before-0.1.0.md#uneven-traffic) has each run.

| Flags | p50 | p99 | Trades' p99, ms | Reads of two players, p99, ms |
|---|---|---|---|---|
| none | 5.8 to 6.0 | 11 to 12 | | |
| `--abroad 0.02 --lobbies 0.1` | 5.9 to 6.1 | 17 to 18 | | |
| `--workload market` | 7.8 to 8.2 | 42 to 49 | 306 to 325 | 276 to 279 |
| `--trades 0.5 --pair-reads 0.05` | 13 | 180 to 192 | 743 to 1,098 | 1,314 to 1,468 |

Even traffic already misses 4 and 10 ms here, since a write passes through two nodes of its region
and waits for [a round](pacing.md) in each thread. With 5% trades, the simulator gives 36 ms, and 1
ms if replies may overtake each other on a connection: a write that meets a trade's lock holds up
all behind it. Turning staging off gave 13 ms, but made every trade 90 ms slower. Staging only quiet
keys gave 30 ms, and was worse with half trades, so we dropped it.
