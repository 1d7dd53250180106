# Transactions across shards

This is the first design. It is still what a gateway falls back on; [trades.md](trades.md) has the
faster ways that came later.

## The problem

A trade must be atomic over two players' shards, and 5,000 deposits a second must go into one guild
bank. Two-phase commit holds each lock for two round trips, about 300 ms, so a bank would take three
deposits a second.

## The design

Lock and read every shard but one. Run the whole request on that *home* shard as one ordinary write,
which is the commit. Then write back. The home is the shard of the hottest key, so the bank is never
locked. The steps are in `crates/commands/src/transaction` and the coordinator in
`crates/protocol/src/transaction`; [model-check.md](model-check.md) has the check of the commit
rules.

The options below were rejected by reasoning, not built, unless a figure is given.

- **Steps have their own session.** In the plain one, an unlock would wait behind the write that is
  waiting for that unlock.
- **Hashes travel in part.** A hash over 8 KiB brings only the fields that the arguments name, and
  its length. If the script needs more, it does not run and is tried again, which costs two more
  round trips. Whole inventories would have put a cap on their size.
- **Pipelined deposits follow each other.** If each waited for the one before it on its connection,
  a connection would carry three a second. So each decision is sent right behind the last, and
  commits only if that one did.
- **A gateway's waiters share a turn.** Buyers of one item have two hot keys, the listing and the
  seller's wallet, and one must be locked. One by one, 200 buyers would need over a minute; in
  batches the slowest took 2.3 s.
- **The younger gives way, and the oldest waiter leaves a claim.** Aborting the younger holder
  instead takes two round trips, by which time it has nearly always finished, and leaves a record
  that nobody may delete.
- **Finding the hot key.** A gateway counts uses. The second deposit that it sees withdraws the
  first one's lock on the bank. A gateway that sees no deposits at all is warned off by a counter in
  the bank's header.
- **Abandoned locks are found by a lock resolver** of the leading node, in a ledger of 256 fixed
  cells. With a cell for each transaction, every ledger scan would walk over the tombstones of all
  earlier ones. With 16 cells, the bank's shard would rewrite 7 kB a deposit.

## Figures

The protocol alone, in simulated time (`cargo run --release -p onetrip-sim --example
transaction_latency`). Twice the ordered path is 180, 300, 300, 320 and 360 ms.

```text
                            p50/p99/max in ms from us-east, us-west, eu, asia and sa
trades                        182/183/183    281/282/291    301/302/303    321/323/323    361/363/363
deposits                      182/183/270    291/293/439    301/303/441    321/323/457    361/363/521
deposits, one connection      182/183/183    291/293/293    301/303/304    321/323/323    361/498/545
deposits, 5,000 at random   182/1002/2002  292/1131/1786  302/1156/1655  322/1106/1812  362/1164/1809
```

The first deposits are included. In the last row a third of the deposits meet a lock on their own
wallet.

Real processes (`onetrip-lab experiment deposits trades contention abandoned-locks --seconds 10`),
on 32 cores that other work kept at a load of about 40. **Both latency targets were missed there**,
and they have yet to be measured on a quiet machine.

| ms | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| trades at 2,000/s, p50 | 188 | 212 | 294 | 319 | 356 |
| p99 | 236 | 322 | 343 | 398 | 399 |
| target | 200 | 320 | 320 | 340 | 380 |
| deposits at 5,000/s, p50 | 204 | 316 | 324 | 345 | 374 |
| p99 (target 500) | 325 | 436 | 444 | 497 | 503 |

- Gold was conserved in every snapshot and at the end of every run.
- In 6 of 11 deposit runs, at loads of 40 to 70, gateways shed work with TRYAGAIN: 0.1% to 7% of it,
  and once 59%. Where we recorded the reason, it was that the shard was overloaded. We take that for
  the machine's load, but have not shown it.
- Ten clients trading among three wallets made 45 trades in 10 s. None failed, each made at least 4,
  and the slowest took 3.7 s.
- After a gateway was killed amid trades, every wallet could be read within 2.7 s; with all the
  leaders too, 2.8 s.
- Plain writes at 5,000/s, before and after transactions were added: p50 92.5 and 92.7 ms from
  us-east, and 1,194 and 1,166 µs of CPU a write. That is the one pair of three in which the machine
  was not saturated. They gain one atomic load in the client.

Our first trade benchmark took snapshots too, which made it a contended one: p99 was 360 to 650 ms.

## A circle through a pipeline

In `onetrip-lab check --seed 11505`, two trades waited 7 s in a whole cluster, while plain writes
took their usual time. Nodes log no steps, so we imitated that workload in the simulator, with a
throwaway driver: four clients in four regions, three wallets and an item, one pipeline in five two
deep, and a third of them sent again after 1.5 s. It is harsher than the check, since every request
contends.

The slowest trade's trace showed a circle. An older attempt holds B and decides at A. A pipeline
decides twice at B, and its second attempt holds A. The first is blocked and gives way, but has
nothing that the older one wants. The second is only ever told that it is out of turn, and that
answer was retried without limit: it met no rival, and each retry started its timeout afresh. Only a
lock resolver ended it. The check's history has just these requests, and they finished in the order
that this predicts, but that is inference.

An attempt that holds locks now starts again at its second such answer, by which time the older one
has claimed the key.

| 384 runs of 30 s | pipelines | over 5 s | over 6 s | slowest, s |
|---|---|---|---|---|
| before | 28,674 | 124 | 31 | 9.4 |
| **start again at the second refusal** | 28,836 | 58 | 8 | 6.6 |
| at the first | 29,064 | 53 | 6 | 6.8 |
| second, and (a) a job over 400 ms old gives way at its first block | 29,966 | 37 | 4 | 6.7 |
| second, and (b) a restarted job follows no other attempt on a cool key | 29,176 | 43 | 4 | 6.1 |
| second, (a) and (b) | 29,752 | 20 | 1 | 6.3 |

What is left is a queue: in the slowest trace trades kept committing, but a turn took up to a
second, and a repeat joins at the back. Neither (a) nor (b) ends that, and we have not measured what
they cost deposits, so they are not in.

## Known costs

- A snapshot read whose keys never stand still falls back on locks, so one over thousands of busy
  wallets holds up their owners for a few round trips.
- A transaction pipelined behind a plain command on one of its keys used to wait for that answer,
  which made three round trips. It now prefers that key's shard as its home and locks the others
  meanwhile; the decision already waited for plain commands. On an idle lab cluster, medians of
  seven from us-east and asia: `MSET a b` 183 and 323 ms; behind `SET b` 185 and 327; behind `SET a`
  and `SET b` 307 and 510. It still waits if plain commands are under way on two of its shards, or
  if a much hotter key is the home. So does a plain command behind it on a key that it locks. Curing
  those would take a lock that follows a write of the other session through a failover, and an
  unlock must never wait for that session. We did not try it.
- If a lock resolver aborts an attempt whose coordinator never hears of it, a record of about 60
  bytes stays for an hour; see [growing-without-end.md](growing-without-end.md).
- Age goes by the gateway's clock, so one whose clock is far ahead always gives way under
  contention.
