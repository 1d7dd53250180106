# H23: contended trades waited for minutes

## How it showed

With 1,500 clients that traded among 30 keys, some waited 109 s, though the totals were exact.
Pipelined reads across shards have also timed out under faults.

## The cause

The simulator shows the same, and with 100 clients it shows starvation: the median trade took 0.9 s,
and the slowest 34. There were two causes.

- **The oldest did not win.** An early step takes all its keys in a shard or none, and leaves no
  claim. While it waited for one key, younger locks took its others. It falls back on claims only
  after giving way twenty times, which takes longer than the timeout, and a repeat starts afresh.
- **Attempts stayed small.** One that ended freed two or three keys at its gateway, and the few jobs
  that wanted just those started the next. A commit held 5 trades on average, though 300 waited.

A wrong clock is no cause any more, since a gateway goes by the majority's date (D9).

## The fix

A leader gives no early lock on a key for which an older step is waiting. It queues behind that one
as behind a holder, so deadlocks end as before. And a job that has waited 0.5 s for contended keys
lets its gateway's attempts on them end, for up to 3 s. The oldest then takes all the others along
(`transaction/crowds.rs`).

These are from 40 s of simulated load on five regions and eight shards. A trade that timed out was
repeated, and its wait counts from its first send.

| Clients, keys | Trades a second, before and after | Timeouts | Slowest, s |
|---|---|---|---|
| 100, 30 | 42, 76 | 89, 0 | 34, 4.8 |
| 1,500, 30 | 69, 891 | 5,572, 0 | 69, 4.6 |
| 1,500, 300 | 243, 400 | 2,323, 47 | 47, 17 |

In the second row the five gateways now get between 7,338 and 7,751 trades through. The first rule
alone left 4,227 timeouts there. The second alone starves a trade of many keys. With 48 pipelines
of reads beside 40 traders, and leaders in three regions, the reads take locks. Of those,
23 timed out before and none after, but the slowest still took 9.5 s. We did not repeat that under
faults.

On real processes, on one crowded machine, 1,500 clients on 30 keys made 4,167 trades in 35 s
before, and the slowest waited 41 s. They now make 25,841, and it waits 4.7 s. That is one run of
each. An earlier one, of a build with debug assertions beside three other clusters, had a
slowest of 27 s.

## The test

`crates/sim/tests/crowds.rs` requires that no trade times out, and that no gateway gets under half
as many through as another. One test has a trade of 30 keys among the others, and one a gateway
whose clock is a minute ahead.

## The cost

A lock may wait although its keys are free. A trade on a contended key may wait up to 3 s longer if
an older one on it is stuck. Trades that meet nobody are not affected, and no format changes.

## What is still open

Turns serve 400 to 900 such trades a second. If the queue is longer than the timeout, trades get
`TRYAGAIN`. A repeat [keeps its place](#repeats-keep-their-places) only at the same node.
`no_trade_of_five_thousand_clients_among_hundreds_of_keys_times_out` is expected to fail.

## The review

It ran such loads in the simulator under faults, with and without the fix.

- One shard was silent for 25 s, and a few clients traded between its keys and the others'. Trades
  that did not touch it timed out less often with the fix, in each of five loads: 57 against 167
  times in one. They do still time out, when they queue or share an attempt with one that does.
- A leading node crashed three times in 25 s. Over three seeds, 60 clients on 30 keys had 35
  timeouts with the fix and 53 without, 150 had 342 and 750, and 400 had 12 and 3,655.
- Under those crashes, 48 pipelines of reads beside 40 traders had no timeout either way. With 12
  beside 60, the fix was worse: in three seeds, 47 trades timed out against 4, and 8 reads against
  none. Gathering costs a small crowd about a quarter of its trades while leaders change.

So a gateway now gathers only while 24 of its jobs have waited that long
(`old_jobs_wait_for_one_another_only_if_they_are_many`). Under the crashes, over four seeds, the
timeouts of 60, 75 and 100 clients fell from 47, 173 and 600 to 19, 49 and 260, and no read timed
out. Those of 150 clients rose from 540 to 703. Contended trades do still time out while leaders
change, so `no_trade_times_out_while_leaders_change` is expected to fail.

## The second review

One cause of those timeouts was that the fallback stuck. A change of leader fails an early decision,
and all its jobs then took their steps one by one for good, as did every job that later shared an
attempt with one of them. Now a job that gives way in those steps tries the leaders again
(`a_job_that_gives_way_step_by_step_goes_back_to_the_leaders`). If leaders cannot reach each other,
that costs it an election timeout each time.

Under the crashes of the expected failure, over twelve seeds, the timeouts of 60, 100, 150 and 300
clients went from 36, 622, 1,556 and 1,156 to 38, 409, 516 and 240. So the test still fails. It now
tries six sizes of crowd, since one seed of one size may have no timeout by chance.

These did not do better, over four seeds. Three early tries before the fallback left a twentieth of
the timeouts under crashes, but with one shard silent the others' trades timed out 97 times against
13. Allowing them only to shared attempts whose shards had all answered made no clear difference,
and nor did gathering from 12 old jobs. Gathering from 16 helped at two sizes beside the three
tries, and so did suspecting a lock after 1.6 s, which would abort more live attempts.

## The third review

It measured what going back costs when no leader hears from another. Over four seeds of 40 s, 5 to
100 clients got 7% to 24% fewer trades through, and 50 clients on 30 keys had 47 timeouts where they
had had 2. With one link between two leaders cut, the rule made no clear difference.

## Repeats keep their places

A gateway keeps the number and the age of a failed trade for 10 s, under its token. The repeat takes
them, unless it would pass a command of its own connection. That alone helped little, since an
attempt ends when any of its jobs times out, and the oldest jobs are always about to. So while the
queue is longer than the timeout, a job that has waited for three fifths of it fails at once.

| 5,000 clients, 300 keys, 40 simulated seconds | Trades completed | Waited for 30 s |
|---|---|---|
| Before | 11,400 | about 2,600 |
| Kept places alone | 13,000 | about 1,200 |
| Early failure alone | 17,400 | 1,256 |
| Both | 18,100 | 28 |

The test is `a_repeat_keeps_the_place_of_its_first_send`.

## Changes of leader, and silent shards

Three changes ended most timeouts under crashes. An attempt that an older one waits for gives way as soon as
any of its locks is queued, and not only behind an older one. A job asks the leaders three times before it
takes its steps one by one. And a gateway gathers from 12 old jobs. These are timeouts in 30 s of load on
30 keys, over two seeds, and three in the last row.

| | 100 clients | 150 clients |
|---|---|---|
| Before | 80 | 130 |
| Giving way sooner | 19 | 4 |
| Three tries | 27 | 6 |
| Both | 4 | 24 |
| Three tries, and gathering from 12 | 0 | 28 |
| All three | 0 | 0 |

The slowest still took 9 s, so the margin is thin. `few_trades_time_out_while_leaders_change` checks
the gain, but `no_trade_times_out_while_leaders_change` still finds a crowd with a timeout.

Jobs that need a silent shard now stand aside (`transaction/attempt/silence.rs`), and a refused lock fails
only the jobs that need its shard. The test is `trades_that_need_a_silent_shard_make_no_others_time_out`.
Such a job fails after 5 s, where it had 10. An attempt whose decision has gone to the silent shard still
waits with all its jobs, since it may have committed. The load of 5,000 clients is still too much.

The three tries have a cost where a commit takes longer than an election timeout, since all of them fail
there. With every link 350 ms slower, an uncontended trade took 3.7 s, where it took 1.8, in one run each.
