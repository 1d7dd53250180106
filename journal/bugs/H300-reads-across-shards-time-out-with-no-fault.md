# H300: reads across shards time out under load, with no fault (partly open)

## How it showed

The outside checker keeps eight keys, one in each shard, which get about 17 writes a second in all.
About 11 reads a second ask for two or three of them, by `MGET`, `MULTI` or `EVAL_RO`, and do not
wait for each other. Beside the checker's other clients, most of these reads get `TRYAGAIN the
transaction could not get its keys in time` after 10 s. The checker does not judge their times, so
it passes. No answer was wrong.

These runs had seed 91233, five regions, 30 s of load and no fault, on a crowded machine.

| Commit | Other clients | Timed out, of those sent after the first 10 s |
|---|---|---|
| b542b10 | All | 153 of 284 |
| f25aecf | All | 162 of 294 |
| a8cc957 | All | 200 of 299 |
| a8cc957 | Two | 0 of 306, with a median of 0.2 s |

In the third run no node stalled. The median was 0.4 s for commands on one of these keys, and 0.2 s
for the probes. Under faults, 1,196 of 5,144 timed out with seed 91227, and 10,718 of 13,322 with
seed 91208, whose nodes were short of cores.

PROMISES.md promises no time for transactions that want the same keys. But these only read, and
their rate is far below the 400 to 900 a second of [H23](H23-contended-trades-wait.md).

## The cause

It takes leaders in several regions. They spread when their nodes are full, or by `leader_regions`.
We infer that the crowded machine had spread them, since those runs did not record it. On a quieter
machine the same seed had no timeout. With `leader_regions` set to all five, 179 of 295 timed out,
though H23 was fixed by then. The simulator shows the same, with no other clients at all.

Among distant leaders a round of a read without locks takes about half a second, so its keys often
change meanwhile. Then three things went wrong.

- **The fallback was the slowest there is.** Failed reads were counted as if the leaders could not
  assist. So such a read took its locks step by step, from its gateway. Those steps wait in no
  leader's queue, and did not mark their keys as contended, so the reads shared few attempts.
- **Locks make other reads fail,** since a lock is a change of its key. So once a few reads held
  locks for seconds, nearly all came to take them.
- **All rounds together had 1 s,** so the second was often cut off just before its end.

## The fix

A read that has failed twice now takes its locks with an early decision, as a trade does. It gathers
the gateway's other old jobs on its keys, however few they are. And each round has 1 s of its own,
though none begins after the first second.

| Leaders in five regions | Timed out before | After |
|---|---|---|
| The checker, seed 91233, one run each | 179 of 295 | 0 of 279, with a median of 3 s |
| The same with two nodes in each region | 519 of 579 | 116 of 604 |
| Simulated, 5 gateways, 11 reads and 19 writes a second | 229 of 451 | 0 of 451, the slowest 6.4 s |
| Simulated, 5 gateways, 13 reads and 70 writes a second | 320 of 511 | 0 of 512, the slowest 8.6 s |

## The test

`crates/sim/tests/steady_reads.rs` sends such reads at a steady rate, and lets none time out.

## The cost

A read may spend up to 4 s without locks, where it spent 2. If leaders cannot reach each other, it
also waits for an early decision to fail before it takes the steps itself. Its early decision
completes by the ordered path, which changed that word in the scenario
`staged_trade_is_undone_if_its_lock_is_lost`. Writes to these keys still wait for the locks, up to
1.7 s in the simulator. No format changes.

## What is still open

Reads that lock exclude each other, and distant leaders serve about one gateway's turn a second. So
with 10 gateways and 26 reads a second, 16 of 1,049 time out in the simulator, and with 15 gateways
and 45 a second, 254 of 1,826. `reads_through_fifteen_gateways_keep_up` is expected to fail. With
leaders in one region, none timed out at over 500 reads and 500 writes a second.

We tried more reads without locks before the fallback, and a return to them when a lock is taken or
refused. Neither helped much, and most variants were worse. Never locking is best at 19 writes a
second, with 3 timeouts among 15 gateways, but it starves a fifth of the reads at 75.

We have not tried locks that readers share. If an attempt's id said that it only reads, peeks could
ignore its locks, which would even hold the keys still for them. That changes the argument for why a
read without locks is right, so it needs the model as well.

## The review

The changed scenario catches the same four breaks as before: `StagedIsCommitted`,
`StagedReleaseUnconfirmed`, `ResolverTrustsStaged` and `SnapshotTrustsStaged`.
