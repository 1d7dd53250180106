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

## The second fix

Reads that lock exclude each other, and distant leaders serve about one gateway's turn a second. So
with many gateways they still timed out. Two more rules keep them from locking.

- **Pins.** A round that begins over 125 ms after the first has plain writes to its keys wait for
  its check. Pins are shared, are not logged, and all lapse at each full second of the date. The
  check is as before, so no answer depends on them. Rounds may now begin for 1.5 s, in a batch too.
- **A reader's lock is no change.** One bit of an attempt's id says that it only reads. Decisions
  and releases that would change a value under such an id are refused. So a peek needs no record of
  it, and its steps fail no check. The model needs no change, since such an attempt is one that is
  not there. With pins alone, 4 s of trades set off locks that kept each other going for good.

These are 40 s of simulated load on eight keys, with leaders in five regions, and one seed.

| Gateways, reads and writes a second | Reads timed out, before and after | Median read, s | Slowest write, s |
|---|---|---|---|
| 5, 11, 19 | 0, 0 | 2.2, 0.6 | 1.3, 0.7 |
| 15, 55, 85 | 331 of 2,154, 0 | 2.0, 0.7 | 1.7, 1.2 |
| The same in one pipeline for each gateway | 499 of 2,027, 0 | 6.8, 1.7 | 1.7, 1.2 |
| The second, with 4 s of trades at first | 339 of 2,158, 1 | 1.9, 0.7 | 1.3, 2.1 |
| The second, with 4 trades a second | 372 of 2,172, 277 | 2.0, 1.8 | 1.5, 2.1 |

The tests are `reads_through_fifteen_gateways_keep_up`, `reads_recover_from_a_spell_of_trades`, four
unit tests of the leader, and the scenarios `read_across_shards_does_not_trust_its_pins` and
`read_across_shards_notices_a_lock_after_its_peek`. The last catches `SnapshotMissesLock`.

A write may wait up to a second for pins, and then for a lock. In the last row its median went from
0.3 to 0.8 s. A read may spend up to 5 s without locks. A peek is one byte longer, within
`WIRE_VERSION` 13. Among leaders in one region the simulated times did not change.

A first version had a write look for pins each time that it was woken. It was then passed between
pins and locks until it timed out, so it now looks only on arrival.

## What the second fix left open

Pins keep no trade out, since its other shards would give up on it. So where the same keys are
traded all the time, reads still lock, and take turns with the trades. That is no better than
before, and in one load worse: 78 of 951 timed out where 37 had, with 10 gateways and 11 trades a
second. `reads_keep_up_beside_steady_trades` was expected to fail.

Never locking is better at up to 4 trades a second, but starves four reads in five at 11. More
rounds before the locks helped at the first rate and hurt at the second.

Keys that are never traded are not safe from it while nodes fail or starve. With 15 gateways under
faults, [1,071 of 13,243 reads took over 9 s](../promise-checks.md#five-regions-of-three-nodes-on-b551501).
With no fault and enough cores, none of 1,422 did.

## The review

The changed scenario catches the same four breaks as before: `StagedIsCommitted`,
`StagedReleaseUnconfirmed`, `ResolverTrustsStaged` and `SnapshotTrustsStaged`.

## The second review

It looked for a step under a reader's id that changes a value, and found none. A decision checks
every key, tokens and carried ones included, and a release refuses any update. `WATCH` and `ONCE`
are writes, so a batch with one gets a writer's id. Expiry, a flush and a write beneath a reader's
lock are noted as changes of their own. What `TIME` leaves is in no value, and a read that asks it
locks. Earlier versions counted serials from zero, so no stored id has the bit. The model now has
the break `LockIsNoChange`, for a writer's lock that is overlooked.

In 48 simulated runs beside trades, plain writes and readers that lock, half of them with crashes of
leaders, none of 34,000 reads was torn or stale. Twelve such runs are now the test
`no_read_is_torn_or_stale_beside_readers_that_lock`, which fails under `SnapshotMissesLock`. The unit
test `a_write_beneath_a_readers_lock_is_a_change` is new too.

A pinned write waits once, and the session's later requests on its keys follow it as they do one
that waits for a lock. A round that is abandoned leaves its pins until they lapse. So readers can
hold a writer that does not pipeline to one write a second, as they can with locks.

## The third fix

At five trades a second, the reads' locks took the trades' turns until both timed out. Three rules help.

- A try among distant leaders does not count towards the fallback, for three fifths of the timeout.
- The pins of a read that is 3 s old hold back writers' early locks too, in every other second.
- A key whose writes have waited out such a second is left to them in the next, by reads under 2 s old. So
  pins alone no longer hold a writer to one write a second.

These are 30 s of the load of fifteen gateways, over one or two seeds.

| Trades a second | Reads that failed, before and after | Trades that failed | Slowest read, s |
|---|---|---|---|
| 0 | 0, 0 | | 2.1, 4.0 |
| 5 | 11%, 0.1% | 33%, 0 | |
| 12 | 18%, 2.6% | 56%, 54% | |

The tests are `reads_keep_up_beside_a_few_trades_a_second` and
`a_key_whose_write_has_waited_out_a_readers_period_is_left_to_writers_for_the_next`. A trade's lock may now
wait a second for pins. No format changes, since a peek's date tells the read's age.

Twelve trades a second are about all that these keys can take: 4% fail even if no read ever locks or holds
them back. Holding decisions back too left no read failing there, but three trades in four. Firm pins from
2 s, with no exception for old reads in the writers' second, failed 8% of the trades at five a second.

## The fourth fix

An outside test had 40 clients at ten nodes trade among eight keys, and ten read them all. Reads and trades
fought: pins held the trades up, and reads locked only after 6 s, which left no time for a turn. But a turn
serves all that wait at one gateway, so the time is bounded if everybody takes turns and turns are short.
They took about a second. [Five rules](../../docs/protocol/transactions.md#turns) bring that to 0.45 s.

These are 40 s of simulated load, over two seeds before and four after.

| Load | Reads that failed, before and after | Trades that failed | Median trade, s |
|---|---|---|---|
| The outside test's | 22%, 0 | 19%, 0 | 5.5, 4.3 |
| Fifteen gateways, 12 trades a second | 2.4%, 0 | 60%, 0 | 6.5, 4.0 |
| Fifteen gateways, 4 trades a second | 0, 0 | 0, 0 | 0.5, 1.4 |

In the second row the slowest read took 9.5 s, and nearby thresholds failed about one request in a thousand.
We left each rule out of drafts that failed 3% of that row's trades or fewer. Then 6% failed without
the common deciding shard, 7% without the reservation, 8% without the longer wait, 32% with writes beneath
old locks, and 53% if reads kept to their pins. Those figures are from one to four seeds.

These did not help: keeping the place of a step that had timed out, longer waits for all steps, and having a
read lock because a trade waits at its own gateway. Gathering from fewer jobs made no clear difference.

The tests are `reads_of_all_the_keys_keep_up_beside_trades_at_ten_gateways`,
`reads_keep_up_beside_steady_trades`, and the unit tests of the lock queue.

The cost is in the last row: a burst can start the turns, and they go on until the trades pause. A plain write
waits one commit more for an old attempt's lock. There is a new step, `GiveWay`, under version 0.5.

## What is still open

On real processes, at a load average of about 100 on 32 cores, the outside test passed only two runs of four. A
turn took 0.5 to 1 s there, against 0.45 s in the simulator. We did not find out how much of that was the machine's.

The wait grows with the number of gateways that want the keys, so
`fifteen_gateways_keep_up_within_five_seconds` is expected to fail. So is the program in `known-issues/`,
which now has that load: 134 of its 149 reads failed in one run on a crowded machine. Gateways would have to hand their
transactions to one of them, which needs a new protocol for running each at most once.
