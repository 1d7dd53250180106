# Tests that failed now and then

CI failed twice on tests that had passed several times before. We had five
suspects, a to e. Repeating the tests found two more, f and g. **All the failures were faults of the system
but one**, which was a fault of a test's helper.

Every count here is from one machine with 32 cores. "8 copies" means eight runs of the test side by
side. "Before" is commit f3cb5e9. The counts before and after under the same conditions are of builds
without link-time optimisation. [The last section](#the-final-runs) has the runs of the final code.

## a. The feed lost an absent consumer's changes

`an_absent_consumers_changes_outlive_a_restart_and_a_move_of_every_replica` got `FEEDGAP` for
changes that were seconds old. The consumer was told of the gap, so no answer was wrong, but the
changes were lost to it.

A node keeps its log only while the feed is *in use*. Giving out a cursor noted that in memory. A
thread looked at the note four times a second, held the log, saved the note, and repeated it to the
other nodes once a second. Nobody waited for any of that, which left three gaps:

| Gap | How we knew | Failures before |
|---|---|---|
| The store was flushed, and the log compacted, before the thread had looked. | In a failed run, three shards lacked exactly their first entry after the cursor. A probe with no fault at all then failed too. | 23 of 40, with 2 copies |
| The node was killed before it had saved the note. | Read in the code, and now `a_cursor_is_good_after_a_crash_that_follows_it_at_once` | 48 of 48, with 8 copies |
| A new node installed a snapshot with its history before it had heard that the feed was in use, and compacted the history away. | In the same run, the first shard to move lacked everything. Its snapshot arrived 0.55 s after the node had joined. | Most failures of the test named that shard. |

Our first guess was the third gap alone. It did not explain the failures that named later shards, and
the probe with no fault passed 48 of 48 at first, because a crowded machine wrote too slowly to reach
a flush in time. **Crowding hides some races.**

| Option | Why not, or why |
|---|---|
| Look and announce more often | It narrows the gaps and closes none. |
| Always keep the log | Every cluster would pay for a feed that most do not read: see [change-feed.md](change-feed.md#retention). |
| Log the time in each shard, so that it is replicated like any state | It is the tidiest, and would travel in snapshots by itself. But the holds belong to a node's shared log, so each replica would still have to wait for its host before compacting. It changes the protocol, the simulator and the stored format. |
| **Whoever relies on the log being kept waits until it is** | Built. The first three were only weighed. |

`FEED NOW` and a backup now wait until a majority of each shard's voters have the holds in force and
the time on disk. A snapshot carries the time, and its receiver saves that before it takes the
history. A node that hears late keeps all the log that it still has, where it used to keep only what
came after its last sample. The price is one round trip to the furthest region, about eight times in
each retention time for each node that serves the feed.

| The test, with | Before | After |
|---|---|---|
| 1 copy | 14 of 30 failed | not run |
| 8 copies | 65 of 100 failed | 0 of 100 |

## b. The operator was told to go on too early

`whole` looked at the leader's list of voters. A joint configuration already lists the new voters,
but an election still needs a majority of the old ones, and one of those is the emptied replica. So
two more lost regions left no majority. The same holds after the joint configuration has ended, for
as long as the followers have not saved that.

We went through every signal:

| Signal | Finding |
|---|---|
| `onetrip status --wait` | Too early, as above. It also counted a voter whose disk was hanging, or that was far behind. |
| `onetrip node remove` and `replace` | Too early in the same way. The operator is told to delete the old node's data, which the shard could still need. |
| `onetrip node add` | It said "has all its shards" while the last one was in a joint configuration. |
| SIGTERM | It promises only to avoid an election, and is as safe as a kill. |
| `/readyz` | It says that a gateway can serve, which is true long before an emptied node has caught up. Making it wait would take working gateways out of their load balancers. The guide now says not to pace restarts by it. |
| Metrics | None gave the signal, but `onetrip_shard_voter` could be read so. `onetrip_shard_whole` now does. |

The leader now reports the replicas that it *needs*, and whether it is *whole*, and the commands go by
those.

**Why the simulator had not seen it.** It had its own idea of what `node remove` waits for, which was
stricter than the real one, and it began lasting faults only once a cluster had settled. It now reads
the same two fields as the server. `crates/sim/tests/operator.rs` does each job on each node, and cuts
the power of each minority in the millisecond of the signal. With the list of voters as the signal,
22 of 50 stories with an empty disk fail, 15 of 50 with a replacement, and 30 of 50 with a hung disk.

**A first fix was too broad.** It had every shard whose members were changing count as needing every
node. An independent check ran two `node replace` commands at once, and in 5 of 14 runs one of them
was refused because of the other's moves. `needed` now names the former voters.

| `a_node_with_an_empty_disk_catches_up`, with | Before | After |
|---|---|---|
| 60 copies on 32 cores | 0 of 600 failed | not run |
| 60 copies on 12 cores | 23 of 598 failed | 0 of 600 |

The conditions that the issue gives did not reproduce it on this machine. Fewer cores did.

## c. A test copied a folder that was changing

`copy_folder` stands for a crash. At a102b47 it failed when a file vanished between the listing and
the copy (29 of 108 runs, by the issue). By f3cb5e9 it skipped such a file, so it no longer failed
there, but it could make a folder that no crash would leave. **This helper was wrong**, and was
replaced.

The disk runs in the test's own process, so it cannot be stopped by a signal, and a snapshot of the
file system needs privileges. The helper now reads the whole folder until two readings in a row
agree, which gives the folder as it was at one instant. It has a test of its own, which fails if one
reading is trusted. Somebody who did not write it checked both.

## d. The log stayed above its bound

The issue's guess was right. raft-engine purges when the files that are appended to exceed its
threshold, and does not count the files into which earlier purges have copied live entries. We had
left room for one of those, in a bound of 32 files. A log that came to rest at 31 files and two of
copies stayed there.

The bound that we promise is now stated: *the files in use, copies included, come back within
`log_mb` once the entries that are still needed take under a tenth of it.* We purge when both kinds
together exceed the bound, and raft-engine's own threshold is three quarters of it. In the usual case
a purge comes at the same size as before. raft-engine keeps files for reuse up to one and a half times
its threshold, which is now 36 files and was 46. We did not time that.

The old test met this state only by chance: 5 of 108 runs by the issue, and none of our 12.
`the_log_stays_bounded_when_its_copies_take_several_files` walks into it on purpose. Before the fix it
stuck at 33 files in both of two runs.

## e. The lab could run out of ports

The reading was half right. Each lab is a process of its own, so its ports did come back when it
ended, and 33 was the number of tests running at once. But there were only 120 blocks, so four copies
of the suite could take them all, and 200 random draws could miss the last free ones. Blocks are now 60
ports, which a lab of five nodes just fills, so there are 200. All are tried in turn, and a claim ends
when it is dropped. We never saw this fail.

## f. Discarded cells kept their space

`the_space_of_discarded_cells_comes_back_with_no_further_writes` failed in 1 of 12 runs beside a busy
disk. 68% of the store was left, and it allows 65%.

We guessed twice wrongly. The collector was not being switched off halfway: a trace of 600 runs never
showed that. Nor were compactions starved: under the same load they all ended within 7 s. A probe of
the final size showed that the collection simply stopped early in 44 of 600 runs, at up to 60%. RocksDB
starts a collection only if the *oldest quarter* of the blob files has enough garbage. With seven files
that is one file, and in each run that we looked at it was a tiny one. The probe never got as far as 68%,
so that this caused the one failure is an inference.

We first called the test wrong, since so little garbage is tolerated by design, and had it flush at
fixed points. **The independent check rejected that.** It put clean data before the discarded cells,
and 46 MB of garbage stayed where 13 MB are tolerated. A real store is exposed in the same way. The
test is back as it was.

| Option | Why not, or why |
|---|---|
| Collect from all files, always | It passes, but every compaction would copy every value that it meets. |
| One full compaction after a discard | It needs room for a second copy of all live values. |
| **After a discard, take in a further quarter of the files whenever RocksDB is idle** | Built. RocksDB still copies only if 35% of those files is garbage, and a flush puts the cutoff back, so a busy node's compactions copy no more than before. We did not time it. |

A second check found that a restart between the compaction and the collection still stranded the
space, so a store now looks for discarded cells at every start. One limit remains by design: garbage
that is under 35% of every run of oldest files stays until the store is written to.

## g. A change of witnesses closed the fast path for a whole stall

With four copies of the suite and other load beside them, two tests failed in the same second, in 1
round of 30. Both stall the log and expect writes to go on, and both got an error after ten seconds.
In each cluster one follower had just reported itself slow, since the machine's disk was busy.

The leader names another witness in place of a slow one, unless its log is lagging. But it takes an
election timeout to notice a stall. A change that it logged in that time could not commit, and a home
whose witnesses were changing had the ordered path only. So a slow witness and a stall, each of which
the fast path survives, together stopped that home's writes.

| Option | Why not, or why |
|---|---|
| Have the tests wait until no node is slow | It hides a real weakness, and a node can turn slow at any time. |
| Notice a stall sooner | A change that is logged just before the stall is caught all the same. |
| **Require the old witnesses and the new** | Built. Homes that move already work so, and the model lost a special case. It had been left out because an old witness is usually dead, but the ordered path then completes the write just as before. |

Real processes did not repeat it on demand: 331 runs passed before the fix, with 30 copies on 8 cores,
and 330 after. The simulator does. `writes_stay_fast_when_the_log_stalls_while_a_slow_witness_is_replaced`
left 33 writes waiting before the fix and none after. The scenario `changing_witnesses_needs_both_sets`
loses a write under the new break `NewWitnessesAlone`. An independent check then had writes
acknowledged during such a change in 13 runs with real processes, killed the leader and another
region, and found every one.

**A like weakness remains.** If the *leader* is the slow one, it may hand off just as the log stalls,
and the shard then waits for the whole stall. The check produced that by hand. No test has failed by
it, but the tests that stall the log could, on a machine whose disk is very busy. A leader could
narrow the window by handing off only when its last commit is under a round trip old. It cannot
close it.

## Failures that explain themselves

`./test` now ends with what each failed test printed, and a failed test with real processes prints the
end of each node's log. The lines "ended by itself" are gone from passing runs. A test names the nodes
that it means to end, and fails if any other does, which nothing checked before.

`./test soak` is `xargs` over `cargo test`. We weighed cargo-nextest, which can repeat tests too, but it
would be one more tool to build, and what finds these failures is many copies of one test at once.

One soak of ours had 40 failures, and all were our own doing. We rebuilt the server while it ran, and
the new `onetrip status` could not read the old nodes' answers. Every failed cluster had started in the
26 s before the new program appeared.

## The final runs

These are of the code at 75ab589. None failed. Most ran beside one another, so the machine was more
crowded than the number of copies says.

| What | Copies | Runs | Link-time optimisation |
|---|---|---|---|
| The two tests of a | 24 | 500 each | no |
| The tests of b, for an empty and an old disk | 25 of each | 500 each | no |
| The tests of c, d, e and f | 60 | 500 each | no |
| The two tests that failed in g | 50 | 500 each | no |
| All 511 tests | 4 | 20 rounds | yes |
| All 511 tests | 2 | 10 rounds | yes |
| The 66 cluster tests, on two cores | 1 | 1 round | yes |
| `./test` on a clean clone, in 616 s | 1 | 1 | yes |

Thirty clean rounds rule out, at 95%, only a test that fails in more than one round of ten. The rare
failure of g shows that there may be others.

The independent checks had one failure that was their own. After two nodes were replaced at once, their
script sometimes read the feed at a node that had just been removed, and got `TRYAGAIN`. In 16 runs that
recorded the node, the two that read at a removed one failed, and the other 14 did not. That error
should say that the node was removed.

## Tests of clients' budgets that asserted a speed

Three tests in `crates/lab/tests/clients/budgets.rs` failed when 60 copies of that file ran at once,
which is 240 clusters on 32 cores and one disk. No answer was wrong.

**Two could not start,** because there are only 200 blocks of ports. A lab now waits for one. More
blocks would only have moved the limit, as they did [before](#e-the-lab-could-run-out-of-ports).

**The third was `a_pipeline_of_costly_reads_holds_up_nobody_else`.** It wrote 40 MB in one pipeline,
and then required that no election follow a pipeline of costly reads. We suspected the work on
failures at peak, wrongly.

| Clusters at once | Failures before that work (da8423c) | After it (f80383d) |
|---|---|---|
| 60, of this test alone | 0 of 600 | 1 of 600 |
| 240, of the four tests in its file | 80 of 120 | 74 of 120, and 173 of 283 |
| The same, on a RAM disk | | 11 of 60 |

Of the 173, 90 were timeouts of the first writes, which shared one limit of 10 s. The other 83 were
elections, and none of the 11 on a RAM disk was. A leader whose disk stalls hands off, which is no
election. But if its successor stalls too, there rightly is one. A reviewer made that happen in 3
runs of 3, with no costly reads at all. So the test was wrong, and it took three attempts to replace.

| Attempt | Failures, with 60 copies of the file | What an independent review found |
|---|---|---|
| A RAM disk, and the first writes one at a time (69bb2b6) | 0 of 300 | No test pipelined large writes any more. And the reads cost nothing, in the old test too: `EXISTS` no longer reads a large string. |
| `MGET`, and a test of its own for large writes (5a01da1) | 9 of 300, and 4 timeouts in a neighbouring test | |
| **Processor time in place of elections, and timeouts of 50 s** (942091c) | 0 of 300 | As strict as the original on every fault that was planted |

The second attempt failed for want of cores. Even followers on the RAM disk called themselves
stalled, so any assertion about the clock would have failed. The test now requires that no node's
workers use 500 ms of processor time, which is the election timeout, while the other client waits for
one write. Of 6,000 such waits among 300 clusters, the median had 20 ms and the worst 220. With
rations that never run out, it failed 11 runs of 11, where the original failed 0 of 6.

**What these tests do not catch.**
- A worker that blocks after a costly read without using the processor. Only the second attempt
  caught that.
- A `Pace` that always allows heavy and long runs. No version caught that.
- The bug for which `a_pipeline_that_has_ended_is_not_written_again_and_again` was written. It watches
  for 3 s, and apply batches are now up to 8 s apart, so it has missed that bug since they were spaced
  out. Watching twenty times as long caught it, but with 24 MB written by a healthy node and 53 by a
  broken one, which is too close for a crowded machine. `crates/sim/tests/small_state.rs` does catch
  it. The test with real processes has since been [replaced](bugs/T2-test-missed-rewritten-replies.md).

## Two failures while the fixes after b542b10 were being written

`the_space_of_discarded_cells_comes_back_with_no_further_writes` failed in eight of eight crowded
rounds, because the first fix of H1 cut a collection of garbage short. A collection now runs to its
end again. `a_node_that_can_start_no_thread_leaves_its_data_alone` failed because the thread that
H16 added for signals could not start, before the disk was opened. That thread now has a stack size
of its own. Neither test was changed.

## Twelve crowded rounds at 5e7d773, of which seven failed

We ran every test twelve times, four rounds at once, beside other heavy work on the same 32 cores
and one disk. **36 tests with real clusters failed at least once, so there have not been ten crowded
rounds without a failure.** Six rounds, three at once, had all passed shortly before, at 6b70f24.

| Rounds | What ran beside them | Failures |
|---|---|---|
| 1 to 4 | All of CI, the reproducers, and a sweep of the simulator | 5 |
| 5 to 8 | Mostly the sweep | 0 |
| 9 to 12 | A cold build and CI's simulator runs, at a load average of over 700 | 77 |

One of the first five was [T885](bugs/T885-a-test-asks-before-the-http-port-is-open.md). The other
four stall the log and expect writes to go on. In the same second the leaders of all four clusters
found their real disks stalled, and then handed off. That is [H25](../docs/known-issues.md), as
[foreseen above](#g-a-change-of-witnesses-closed-the-fast-path-for-a-whole-stall).

In the last four rounds the nodes logged that they were stalled or slow for about seven minutes, and
the kernel showed tasks waiting for the disk over half of that time. We sorted the failures by their
messages, and did not trace each one. Nearly all were timeouts, lost connections or errors where the
test wanted a reply. Two compared numbers:

`a_cursor_is_good_after_a_crash_that_follows_it_at_once` read 802 changes for 800 writes. It repeats
a `SET` that got `UNKNOWN`, with no token, which would explain that.
`a_node_is_added_another_removed_and_a_dead_one_replaced_under_load` found a stalled node with one
replica where it should have had two, just after a move. We did not confirm the cause of either.

No test was changed for these. The tests with real clusters need a disk that does not stall for
seconds at a time.

At f02950e, four rounds passed, two at once, and so did all of CI.

## Runaway scripts met their deadline

`runaway_scripts_fail_nobody_else_and_unseat_no_leader` failed in one of two crowded rounds of 0.2.0.
The hog's 62 scripts get a third of a thread, so they take nearly the 10 s of the timeout. The test
has always let the last ones end as `UNKNOWN`. Since writes have deadlines, they can get `TRYAGAIN`
instead, and the failure listed four. The log does not show whether the last of those was the good
client's, so its failures are now labelled. The test accepts that one refusal for the hog alone, and
requires that some script has met its limit. A second reader found it as strict as before.

## A pipeline on a starved machine, in 0.3.0

`a_thousand_pipelined_increments_come_back_in_order` failed once in four rounds of all tests. Its
seventeenth reply was no number. A cold build, the simulator and the outside checks were running
too, at load averages of up to 510. The nodes' logs show missed heartbeats, stalled nodes and
elections for about ten seconds, which is the time that a request has. So we take it for a timeout,
though the test does not print the reply. It then passed 150 times, thirty at once, and was left as
it is.

## A store that shrank by itself, in 0.4.0

`space_that_had_not_come_back_does_so_after_a_restart` failed in CI, and then in about one run of five
for us, with 32 test threads. It required that the store not shrink by one byte before the restart.
A listing of its files showed why it did. When a frozen copy is released, RocksDB rewrites the
bottommost table without its sequence numbers, here from 7,534,553 bytes to 7,388,943. Nothing had
been reclaimed, so the test was wrong. It now measures the files of the closed store, and requires 98%
of the size. The rewrite takes 0.4%, and one set's share of the table alone is 4.9%.

Four other tests in that file failed in two runs at a load average of about 150. Each waits 30 s for
compactions, which have the lowest priority. We infer that those were starved, and changed nothing.

## A long script that did not wait for a stalled log

With 20 copies on one busy core, `a_long_script_waits_for_the_log` failed 31 times of 43. Each time, a
write that should succeed met the test's own timeout of 1.5 s, so the test asserted a speed. With the
default timeout it still failed 6 times of 47, now because the long script did not end as `UNKNOWN`.
By hand, we saw it succeed. All six clusters had changed leaders, and the entries that end such a
change [go around a stall](bugs/H25-a-handoff-meets-a-stall.md).

The test now makes another attempt if a node logged a change of leader during the last. It judges the
first attempt without one, and the long script must wait for 10 s where it was 1.5. It then passed 37
times of 37 on one core.

## Two collisions that were found by reading

The thirteenth `Deployment` of a run would have got the loopback address of a test in `starting.rs`.
One counter now gives out all of them. And a test in `files.rs` took a port for free once it had closed
it, though a child that another thread is starting holds a copy. We saw neither fail.

## Ready at the instant that a restore ends

`a_cluster_that_a_restore_creates_is_never_ready_without_its_data` failed in one of four rounds, at a
load average of about 180. Its last check wanted every node to be ready the moment that the tool
ended. Nothing promises that: a follower applies the end of the restore later than its leader, and a
starved node calls itself stalled. The log does not say which of them it was. The test now waits for
readiness. Its check that no node is ready too early is unchanged.

## Two tests that depended on chance

`a_write_that_a_stalled_log_holds_back_closes_the_tracking_connections` once got an invalidation in
place of the close. Its shards were handed off during the stall, which commits the log. It now requires
the right invalidation in that case, and then the close after another write. With 330 clusters on 32
cores, three runs of the tests of caching then failed in their setup, which got `TRYAGAIN` or
`UNKNOWN`. That setup now repeats, as a client must.

`schedules_keep_every_promise_and_reach_every_rare_path` needs two paths that one schedule in a thousand
reaches, so any change of the protocol could fail it. If its 500 schedules miss those two, it now runs
more until they are reached.

## Three more on a crowded machine

`keys_on_which_two_witnesses_hold_rival_writes_are_named` failed twice. Both times us-east was slow and
the shard was handed to us-west, whose own log then had the acknowledged write, so nothing was in doubt.
In that case alone, the test now requires that the salvage has the acknowledged value.

`bad_commands_get_errors_and_change_nothing` got `UNKNOWN` for its greedy script, at a load average of
over 400. The node's log says that it was stalled, but not whether by its disk or by that script. The
test now repeats a command that gets `TRYAGAIN` or `UNKNOWN`, and requires the same errors.

`a_bad_sector_is_damage_but_a_disk_that_fails_everywhere_keeps_its_data` gave every table a bad sector.
A slow run had two tables, which the node rightly took for a failing disk. It now spoils one.

## Pins that were read from another checkout

One soak failed six tests of pins in each round: `pins_messages`, `pins_entries`, `pins_commands`,
`pins_replica_state`, `pins_services` and `pins_node_messages`. Its `target/` had been copied from an
older checkout, whose path is compiled into `crates/pins`. Touch `crates/pins/src/lib.rs` after such a copy.

`a_following_cursor_passes_a_batch_only_once_its_command_has_succeeded` once hung. By our reading it
went on before the feed had its first write, so that both writes shared a batch. It now waits for that.

## A soak beside a cold build

Before 0.5.0 we soaked all tests in two copies at 8d8bdf9, beside a clean build, a simulator and two promise
checks. The load average was 460 to 1,170 on 32 cores, and ten cluster tests failed, six of them in both
copies.

| Tests | How they failed |
|---|---|
| Four of `disks`, `a_backup_taken_while_leaders_hand_off_is_whole_or_leaves_no_file`, `a_large_union_outlives_its_leader_and_reaches_a_copy_that_the_feed_makes` | A wait ran out. In most, some shards were not serving. |
| `a_backup_taken_during_trades_restores_with_gold_and_items_conserved` | The backup found a shard with no leader. |
| `witnesses_remember_across_a_restart_of_every_node`, `a_backup_taken_during_transfers_across_shards_has_every_member_and_point` | A write got a reply that was no number. The tests do not print it, and we infer a timeout. |
| `a_new_node_is_filled_by_its_neighbour` | About 7 MB came from other regions. We infer that the neighbour counted as silent. |

We changed no test. The same programs then passed two copies of all 320 cluster tests, at a load average of
up to 270. So we put the failures down to the load, but did not trace them one by one.

## A hasher that seeded itself

`the_oldest_repeats_go_first` failed once with "1 old, 49385 young", and reads no clock. Its table of
refusals keeps 16 bits of each name's hash beside the bucket, so two names can be taken for each other,
and its hasher was seeded at random. We infer that one such collision was the cause: 150 other seeds
all passed. In a node that only changes who is refused, and the seed must stay secret. So the table
now takes its hasher from its caller.

We then read every use of a generator. The store drew its flush limits and the seed of its index of
tokens by itself, the load generator drew its players, and a dozen tests drew their data. All now take
a seed. What is left in the product either draws an id that only has to be unique, compares whole keys
or 64 bits of hash, or spreads out the work of real processes, whose timing no seed would fix.

Clippy's `disallowed-methods` cannot tell a test from the code beside it, and would have needed about
forty exceptions. `scripts/check-seeds` can, and it covers the other languages too.

## Three nodes that did not die together

`a_node_that_cannot_know_its_disk_waits_until_the_operator_does` failed in 4 of 32 runs, ten at a time
on one core. In each failure the leader saw eu-1 end 0.2 to 0.9 s before the other two. It barred eu-1
while they still seemed to work, and `trust-disks` then rightly said that some shards needed `--lost`.

We guessed that the lab's signals landed far apart, and paused all three before killing them. It still
failed in 8 of 81 runs, so it is the hang-ups that arrive far apart. The test now kills them only once
the survivors have missed all three. The scenario `majority_that_dies_together_is_not_fenced` covers
deaths 150 ms apart. A leader might also wait to hear from the others after the death, before it bars
a voter. We have not tried that.

That left another failure, which was the product's. A node repeats its question to a peer whose answer
is late. The peer had stopped waiting at the first question, and so answered no to the second, and the
tool said that no node had been waiting. A repeat now gets the first answer.

## A bad sector in a table that nothing reads

`a_bad_sector_is_damage_but_a_disk_that_fails_everywhere_keeps_its_data` once found no data set aside.
It spoiled whichever table the folder listed first. A slow run reaches the flush that comes after a
minute, and a kill during that flush leaves a table that is in no manifest. We did not catch that in 16
crowded runs, though some had two tables. With such a table planted and spoiled, the test fails in the
same way. It now spoils the table that the node has named in its first failure.

## All cluster tests with a tenth of their processor time

Before the release of 0.6.0 we ran the 382 cluster tests once at ee1266c0, twenty at a time. They had about four cores, at load
averages of 400 to 1,300, and their data was on a RAM disk. That took 1,071 s, and 13 failed.

| Tests | How they failed | What we did |
|---|---|---|
| Five | They assumed a speed, a token's life, an open connection or a steady leader. | [They are changed.](changed-tests-of-0.6.0.md#the-cluster-tests-and-the-fault-check-on-a-starved-machine) |
| `no_write_is_acknowledged_before_a_majority_has_synced`, `flushes_leave_no_half_of_a_trade`, `commands_on_all_keys_and_watches…`, `pipelines_apply_once_and_in_order…` and `a_renamed_region_keeps_its_leaders…` | An event did not come within 90 s. In the last, the new leaders' node was slow throughout. | Nothing, since they already wait for the event. |
| Two of `held_writes` | `FLUSHDB` passed its 10 s. | Nothing, since that it is not starved is what they assert. |
| `a_command_that_is_sent_as_its_leader_dies_overtakes_no_waiter` | One waiter of 100 was overtaken. Its node had been starved into elections, so we infer that it was silent for 1.5 s, after which a waiter is passed over by design. | Nothing. |

**The disk matters too.** A first run had its data on the real disk, while builds had left 14 GB of dirty
pages. The kernel throttled every write, and 9 of the first 38 tests failed, with 24 of 33 in `released`. On the RAM disk, and at a
lower load, none of the first 38 did. That kernel lets a page stay dirty for ten minutes, so the build of `./test` could be written
back in the middle of its cluster tests. `./test` now calls `sync` before them.

## A round of erasure that lost a confirmed batch's keys

The storage's `faults` failed one run of six, in `a_round_of_erasure_spares_a_file_whose_last_write_is_not_yet_indexed`. The next
start found that the log "has lost some of shard 0's entries 1 to 1". **The fault was the product's,** and [release 0.6.0 has it](bugs/D7351-erasure-and-a-crash-damage-a-sound-log.md).

A round closes the file in use, and has raft-engine copy what is live in it. raft-engine reads each key's value, writes the copy,
and then marks the key as copied if its newest value lies in that file. A batch could be in the file and not yet in the index. If
it was indexed between the reading and the marking, its keys counted as copied, though the copies had their old values. The file
was then deleted. A batch with entries left a log that the next start refused. By our reading, one with only keys, such as a
vote, would have been undone.

The round now closes the file, waits for the write that is under way, and only then copies. An ordinary purge never copies the
file in use, so it has no such gap. The test is unchanged.

| That test, on a crowded machine | Before | After |
|---|---|---|
| 8 copies before, and 12 after | 9 of 240 failed | 0 of 360 |
| With a sleep of 4 to 60 ms at each of the eraser's readings of the clock | 3 of 16 | 0 of 16 |

That test meets the moment only when its wait of 400 ms ends during the copying. A later one forces it.

## The fault check on a starved machine

The fault check of `./test` passed five runs of five on eight reserved cores and a RAM disk, at load averages of 170 to 480. Three
other runs failed. In two, the whole check had only a few cores or a stalled disk, and the cluster did not settle within 90 s.

In the third, the disk stalled every node for over a minute. Pops through proxies ended as `UNKNOWN`, and a job came back into its
list 85 s after it was pushed. We infer that one of those pops had taken it, and that its node put it back, as the manual says. No
job was lost or doubled. The judge knows no such return, since the other teams repeat a pop until they know its outcome, and it
reported a write that took effect after its deadline. **That gap in the judge is open.** It needs an outage of 60 s.

## A script that had not begun

`a_scripts_message_does_not_depend_on_its_senders_connection` heard no message in a rehearsal, and in 20 of 20 runs after it. It had passed on a
crowded machine. The logs of its nodes held the write that stores the script's source, but not the script's own request. So the script had never
run, and owed no message.

A node's first `EVAL` of a script on an untagged key is held for a round trip, while the source is stored. `CLIENT LIST` shows `cmd=eval` meanwhile,
which the test took for a sign that the script had been sent. Since [S7353](bugs/S7353-held-writes-start-after-a-revocation.md), a held command does
not start after a revocation or a `CLIENT KILL`. The test now reads the script's key after the kill, and demands the message of a script that has run.
