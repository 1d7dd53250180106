# Trades among unevenly active players

[transactions.md](transactions.md) has the first design, in which a gateway takes every step. This
is what was built on top of it, and why.

## The problem

With traffic like a real market's, a lock was held for two of its gateway's round trips, and reads
of two players locked too. The traded players' own writes waited behind both. The targets, at 20,000
writes/s: with 5% trades, plain writes' p99 within 25 ms of the floor; with 50%, within 100 ms, and
trades' p99 under 500 ms; and an uncontended trade in one ordered round trip.

## The steps, in the order in which they were built

1. **Leaders pass values and releases to each other,** and reads take a checked snapshot instead of
   locks. A lock then lasts for two commits.
2. **A conflict needs only its own commit.** A write behind an uncommitted one used to take the
   whole ordered path, which is 50 ms over the floor from us-west. Now it needs its witnesses and
   the commit of the earlier entry. Early locks and releases stopped going to witnesses, where their
   records had the player's own refused. They also made a traded key look hot, so its next write
   skipped the witnesses.
3. **Commands run beneath a lock until its values leave.** For the first of the two commits nothing
   depends on the lock. The price is that a trade waits for such a write to commit.
4. **A new leader replays a write on a locked key after the release,** instead of dropping it. So
   writes beneath a lock, and just after its release, can be fast. The price is that the barrier
   waits for that release, and so for another shard. The shard serves its other keys meanwhile by
   the ordered path, but does no maintenance. That lasts until the gateway or a lock resolver acts,
   or for as long as the other shard has no majority.
5. **The tail of trades.** A gateway sees all its own players' trades and a fifteenth of a popular
   seller's, so it often locked the seller. Decisions now report their keys' traffic. And a player's
   second trade queues in the leader, not in the gateway.
6. **Staged decisions.** Among idle keys the values leave at once, and the decision counts only if
   its locks commit. This is the idea of CockroachDB's parallel commits. There the decision must be
   made explicit before a lock is released. Here a lock's *receipt* is its place in the log, and one
   small record for each term says how far that term's receipts are in the log, so locks are
   released after one commit.

## In simulated time

`cargo run --release -p onetrip-sim --example market`, with all leaders in us-east. Each figure is
the p99 of the worst region in ms, from one seed; for plain writes it is over the floor. "Lab" is
the activity of `onetrip-lab bench --workload market`, and "skewed" is 50,000 players with an
exponent of 0.6.

| After step | 5%, lab: plain | 5%, skewed: plain | 50%, lab: plain, trades | 50%, skewed: plain, trades | exponent 0.9, 5%: plain, trades | quiet trade from us-east, sa |
|---|---|---|---|---|---|---|
| 1 | 51 | 54 | 204, 618 | 223, 637 | 4,493, 9,543 | 182, 272 |
| 3 | 29 | 50 | 120, 629 | 152, 634 | 356, 1,389 | |
| 4 | 1 | 30 | 71, 633 | 83, 634 | 239, 1,297 | |
| 6 | 1 | 33 | 79, 416 | 89, 462 | 211, 991 | 91, 181 |

Step 5 was tuned on the 50% lab case at a fifth of the size. Trades' p99 went from 597 to 482 with
the traffic reports alone, to 575 with the queueing alone, and to 438 with both. Step 6 then made it
391, and plain writes' 72 instead of 64.

The harshest load (`--example contention`) is clients that all trade among four keys. With four
clients, none of 40,177 trades took over 3 s, and the slowest took 2.1 s. With ten, 174 of 51,297
did, and the slowest took 4.6 s; after step 1 it was 211 of 11,149. [Now none
does](trades-under-load.md#contended-trades).

One case got worse. With 5,000 deposits a second in one bank from the skewed players, deposits' p99
rose from 509 to 684 ms, while those players' plain writes fell from 212 to 90 over the floor.
Keeping step 5's queueing off busy wallets made it 556, but then the skewed 50% case was 536 and
missed its target.

## On real processes

`scripts/bench-in-ram 20000 12 --nodes-per-region 3 -- FLAGS`, on a quiet 32-core machine, after
step 1 (20a3e40) and after step 6. One run each, or two where there are two figures. Every answer
was right and nothing was refused. Each figure is of the worst region, in ms.

| FLAGS | | plain p50, p99 over the floor | trades p50, p99 | reads of two players p50, p99 |
|---|---|---|---|---|
| `--workload market` (5%) | step 1 | 7.1, 181 | 294, 461 | 298, 667 |
| | step 6 | 6.4, 68 and 68 | 196, 377 and 375 | 298, 666 and 636 |
| `--trades 0.5 --pair-reads 0.05` | step 1 | 155, 700 | 555, 2,179 | 442, 3,074 |
| | step 6 | 25, 249 | 334, 897 | 355, 1,627 |
| `--trades 0.085 --pair-reads 0.05 --players 50000` | step 1 | 6.9, 254 | 293, 626 | 299, 947 |
| | step 6 | 6.8, 144 | 255, 614 | 300, 896 |

**These miss the targets that the simulation meets.** The leaders had spread over us-east and
us-west, and replies on a connection come in order. [trades-under-load.md](trades-under-load.md)
measures those two causes apart, and has what was done about them.

The reference workload, in three alternate runs of each: p50 5.9, 5.7 and 5.2 ms over the floor
before and 5.6, 5.7 and 5.3 after; p99 11.4, 9.8 and 10.1 before and 10.2, 9.7 and 10.5 after; 708,
718 and 700 µs of CPU a write before and 728, 729 and 709 after. That is 2% more, in each of the
three pairs, though the ranges overlap.

## What failed

- **Letting any second attempt queue in the leader.** A session's steps on a key run in order, so a
  queued lock held up the release that it was waiting for. With ten clients a trade ran into its 10
  s limit. Only a first try does so now, on a key where none has lately given way.
- **Three mistakes in steps 3 and 4, which the simulator found.** A value that was written beneath a
  lock, and was already past its time, went to the decision. A lock that waited for a stalled replay
  held up, in its session, the release that the replay needed. And a lock resolver could not find a
  stalled leader that the cluster map no longer named.
- **Pipelined reads of a bank and two wallets starved,** at 200 a second beside 5,000 deposits. A
  batch of them had too many keys to stand still, and its reads were then tried one at a time. Such
  a batch now takes locks. [trades-under-load.md](trades-under-load.md#pipelined-reads) has the
  figures since.

## Considered, not built

- **Applying a trade in every shard at once, with no locks.** If one shard's entry is lost, either
  the later writes on the other are undone, with their logged replies, tokens and feed, or every new
  leader asks every other shard before it serves. One shard without a majority would then stop them
  all.
- **Reads that need no key to stand still.** They need old versions of keys and one clock for all
  leaders.
