# How `onetrip-lab check` judges a real cluster

The simulator runs the protocol, but not the gateway, the sockets, the threads, the write-ahead log
or the store. The check covers those, and knows only what a Redis client and an operator can see.

## Making linearizability decidable
The search for an order is exponential in the number of requests open at once, and a write that
ended in UNKNOWN is open for ever. Killing a gateway makes such writes by the dozen. A timeout is
not a pass, so the histories have to be easy by construction, without being easy on the cluster:

- Keys come in small groups that no request spans. A team of one to six clients uses a group for 150
  requests.
- Nearly every write answers with what it found (`SET .. GET`, `INCRBY`, `APPEND`, scripts that
  return balances), so a wrong guess by the search fails at the next step.
- At most four writes without a token may be in flight or in doubt in a group. Further ones go under
  ONCE and are repeated until their fate is known.

Options that were weighed and not built: one history per key is cheaper, but cannot see half a
transaction; inferring a dependency graph, as Elle does, scales further, but would be a checker of
our own to trust. With the whole group as one object, Porcupine's answer for a group that spans
shards *is* strict serializability, and one model of 100 lines serves every workload.

Two promises that are not linearizability went into the same search. Pipeline order: a step is
illegal once a step pipelined after it on the same key has been taken, unless it is in doubt, in
which case it is dropped. Expiry: the deadline lies between send + TTL and reply + TTL, and an
expired key never comes back. Writes that got TRYAGAIN are left out, so that nothing can explain
their effects.

## Knowing that the fast path was tested
The servers' counters would say so, but they reset when a node is killed, and the check should not
take the server's word. While the log is stalled nothing can commit, so a write sent and
acknowledged inside a stall was completed by witnesses alone. Every run starts with a stall that
ends in the leaders' death, and fails if no such write was recorded.

## Staying within the assumptions
An episode makes at most a minority of regions forget, and the next starts when the cluster is whole
again. Within the episode the nemesis is free to kill those who remember: the cluster must then
wait, not guess. Damage to a file may go unnoticed for long (an obsolete file, a block that nobody
reads), and would then count against a later episode's minority. So after `verify` has read
everything, a node that has not noticed is wiped. A copy of a disk is at least 2 s old when it is
put back, outside the window that cannot be detected.

## Does it bite?
Unit tests give each checker a bad history and its innocent counterpart.
`scripts/break-real-cluster` runs the whole check on servers with one rule broken, for a minute at
most:

| Broken rule | First breach reported |
|---|---|
| `SkipRecovery`, `DropOnNewTerm`, `ReplayOutOfOrder` | an acknowledged write is missing |
| `NoDeduplication` | a write took effect more than once |
| `ReadWithoutQuorum` | a region that could reach no majority answered |
| `SkipWriteBack`, `ResolverIgnoresCommit` | gold was made or lost |
| `TransactionOvertakes` | **not caught**, and so not in the script's default list |

That break needs two messages from one gateway to change places, which TCP allows only around a
change of leader. The simulator reorders at will, and catches it. The check now
[does too](bugs/T3-check-missed-an-overtaking-trade.md).

The first such run showed a flaw in the judge. Every request across shards was getting an error
then, so every one was in doubt, and the search had grown to 5 GB when it was stopped. Now the
direct checks come first and the search runs only if they pass, for 20 s a group at most. A good
round of 20,000 to 40,000 requests is judged in about a second.

## What it found
Three bugs that the simulator had not (see [bugs.md](bugs.md)): replay showed keys whose time had
run out, `node replace` could fail at its last step, and a dead gateway's locks outlasted 5 s when
the leader moved twice. None lost a write. It also met the move that hung when the leader sat on the
drained node, which the simulator had found too.

## What it cannot see
SIGKILL keeps the page cache, so the check says nothing about fsync. The tests with `bad_disk.c` do,
by making fsync hang or fail, and so does the simulator. A seed fixes the episodes and the clients'
choices but not the timing, so a failure is understood from its saved history and logs, not by
replaying it.

## Two tests that were wrong
The first corrupt-log test flipped a bit in the oldest copy of a key in the write-ahead log, and
demanded that the node notice. It did not, and rightly: raft-engine checks a batch's entries when
they are read, and that witness record had been dropped. It became two tests. One makes the same
flip and demands right answers. The other flips a record that is still pending, kills the leader,
and demands both that the node notices and that the write survives.

The clients first retried a pipeline's writes one after another, while the judge counted each one's
wait from its first send. With seed 21 it called a write stuck for 7 s, of which the client had
spent 4.1 s on the write before it, partly on an idle repeat; no send had waited over 2.3 s. Retries
now go together. As the client's own delay no longer counts, the limit came down from 7 s to 6 s, at
which the waits behind the lock resolver's bug (6.1 s and more) are still a breach.

## A second reader's verdict on every test that was changed after it failed

| Change | Verdict |
|---|---|
| The corrupt-log test, split in two | Sound. The first demands right answers from the damaged node, and the second that it notices. |
| Retries in one pipeline, 6 s for 7 s | Sound, and stricter. The old wait included the client's own delay. |
| `move_rest_ms=0` in the check | Sound: more faults land in moves. The membership tests keep the default. The setting has since gone, with the rest between moves. |
| The good client may repeat on `TRYAGAIN` for 30 s | **A loosening, undone.** It must now be answered at the first try, during the hog's burst too. The system was fixed: [costly-requests.md](costly-requests.md). |
| Blocks in the differential test use loaded scripts | Sound: it avoids one listed difference, and only inside MULTI. |
| The proxy loses a dead sender's held bytes | Sound: the lab was made harsher, and its test says so. A living sender still loses nothing. |
| The benchmark settles a repeat only once nothing is in flight | Sound: a repeat uses another connection. The final audit is as exact as before. |
| A refused EXEC after a clock jump | Sound: only for a missing key, with clocks ten minutes apart, and never if the block was applied. |
| The simulator's guard, 1 to 20 million events | Accepted: the 60 s to settle is unchanged. But the run that hit it was resending far too much, as real machines later did. Since the bound on bytes in flight, 30,000 schedules stay under the old guard. |
| A stopping node exits after 8 s | Sound: so does the server. |
| The last probes wait 1.1 s between tries | Sound. Without the wait, 1 schedule in 30,000 spends all its tries in one instant, on a 1,500-byte log that really is full. |
| Leases are checked by runs | Sound by reading: each old condition is there, and a search that gives up still fails. |
| Partners from any shard | Stricter. |
| Two scenarios' outputs accepted anew | Sound: two answers changed places with the same values, and one write became fast by the rule for moving homes. |
| The model's false counterexample, and `AcceptsOfAnyTerm` under overlap | Sound: a client never completes a write twice, and the break is still required to be caught. |
| The model's smaller bounds | Weaker, but the larger ones never finished, and they are listed. |
| The model's rule for moving homes | Sound: it asks for the rule of every log that a successor could have, as the server does. |
| `TransactionOvertakes` left out of `break-real-cluster` | Accepted as a stated blind spot of the check. `./test` requires the simulator to catch it. |
| No snapshots in the uncontended trades | Sound: they take locks. Deposits keep them, and the final state is still checked. |
| `a_read_that_may_not_wait_is_either_right_or_a_miss`, run twice | Sound. With the page cache off it is the old test, and must still miss; with it on, every read must again be right or a miss. No test covers the switch from one to the other, which affects only speed. |
| The test of pacing, rewritten with its rule | Sound: the code that it tested is gone. It shows only the limits of the stretch. |
| The simulator closes links at some crashes and pauses | Stricter. |
| Restless schedules, and the two statistics that only they reach | Stricter. Ordinary schedules must reach all that they had to before. Nothing requires `DecisionsTooOld` to be reached, but a scenario tells that story. |
| `incoming_voter_is_needed_beside_the_old_one`, `recovery_asks_for_the_last_barriers_term`, `candidate_asks_early_only_for_the_right_term` | Sound: each was run with its break, and fails. |
| `replaced_voter_that_is_elected_steps_down`, `snapshot_frees_witness_records`, timed anew | Sound: the same outputs are expected. The first one's trace shows the replaced voter elected. The second was only read. |
| The model's "read, replacement", cut into "read, incoming voter" and "read, end of replacement" | Weaker than the whole, which did not finish: no one search has a read through all of a replacement. Likewise, only the small transaction models let aborts expire. |
| The links' fuzz test | Stricter: it has an incoming voter again, and two more kinds of message. |
| `carries_everything` checks order within each of the log's connections | Sound: a shard keeps to one connection, and nothing may be lost or come twice. |
| The test of a finished restore | New. It fails with its fix undone. |
| A storage test that lost "spare" from its name | Only the name changed. |
| `schedules_that_once_wedged_a_shard_settle` | New. All ten seeds fail before the fix, and seven with only its two conditions undone. But [a seed names a schedule for one commit](simulator.md), so it will lose its point unnoticed. The two bugs have since got scenarios, which replace it. |

## Runs at f833036

Made by someone who wrote none of the code. Each is `onetrip-lab check`, with 2,000 unrecorded
writes a second on top, on a machine shared with other checks. Each was run once, and **every
promise held in all four**.

| Options | Minutes | Requests | Episodes (kinds, of 21) | Acknowledged in stalls | Settled by ONCE | Sends to a minority |
|---|---|---|---|---|---|---|
| `--seed 31 --seconds 1800` | 30.2 | 875,632 | 167 (21, each 7 times or more) | 24,257 | 5,421 | 2,315 |
| `--seed 32 --seconds 200 --nodes-per-region 2` | 3.5 | 104,301 | 19 (19) | 2,783 | 492 | 250 |
| `--seed 33 --seconds 150 --topology three-regions` | 2.5 | 97,258 | 17 (16) | 3,491 | 461 | 344 |
| `--seed 34 --seconds 150`, seven regions 70 to 220 ms apart | 2.9 | 69,401 | 16 (15) | 2,842 | 467 | 81 |

Every test, scenario and property that PROMISES.md names exists, and each promise that it gives to
the check has a judge there. Reading the judges showed these limits:

- `Progress` counts a request's wait only while every node is back and every shard serves. Nothing
  here times requests or locks while a minority is still down, or during a recovery. PROMISES.md now
  says so.
- `Durable`, and the direct checks for a doubled or a refused write, look only at APPENDs. For other
  writes the same faults are reported as `Linearizable`.
- The load is light, so backlogs are small. Large ones are left to the `leader-backlog` and
  `leader-twice` experiments.
- The simulator never draws seven regions, which is why seed 34 was added.

## The last runs, at d170d30 and 10e14da

Since f833036, leaders pass their term on, voters are swapped with the fast path open, a new leader
serves while it replays, and the log uses direct IO. So the runs were made again, by someone who
wrote none of that, with data on the disk and, for much of the time, the simulator on every spare
core. It found two ways to wedge a shard ([bugs.md](bugs.md)), which **these runs did not meet**;
10e14da is d170d30 with those fixed. Each was run once. Every promise held in eight, and **the ninth
found a bug**.

| Commit | Options | Requests | Episodes (kinds, of 21) | Acknowledged in stalls | Settled by ONCE | Sends to a minority |
|---|---|---|---|---|---|---|
| d170d30 | `--seed 7101 --seconds 1800` | 874,864 | 160 (21, each 7 times or more) | 23,897 | 5,248 | 2,795 |
| | `--seed 7102 --seconds 240 --nodes-per-region 2 --tls` | 121,777 | 22 (21) | 2,815 | 652 | 294 |
| | `--seed 7103 --seconds 240 --background 20000` | 114,559 | 22 (21) | 3,390 | 681 | 356 |
| | `--seed 7104 --seconds 240 --nodes-per-region 2 --background 5000 --episodes terminate,resize,replace,storm,stall-then-kill-two-leaders-in-turn` | 128,640 | 16 (6) | 3,477 | 452 | 0 |
| | `--seed 7105 --seconds 200 --topology three-regions --nodes-per-region 3 --background 6000` | 135,571 | 22 (21) | 3,929 | 670 | 446 |
| | `--seed 7106 --seconds 200`, seven regions 70 to 220 ms apart | 92,563 | 16 (16) | 2,626 | 448 | 77 |
| | `--seed 7107 --seconds 300 --background 20000 --episodes stall-then-kill-leaders,stall-then-kill-two-leaders-in-turn,stall-then-cut-leaders,stall-then-wipe,terminate` | 130,834 | 26 (5) | 8,762 | 743 | 47 |
| 10e14da | `--seed 7109 --seconds 600 --nodes-per-region 2` | 283,425 | 47 (21) | 5,548 | 1,673 | 616 |
| | `--seed 7108 --seconds 900`: **failed**, `Progress` | | 75 (21) | | | |

**The failure.** Three of the five bootstrap nodes had been replaced or removed in earlier episodes,
and the last episode wiped the other two. A bootstrap node with no map sends heartbeats only to the
bootstrap nodes in its config (`Node::targets`), and takes a map only from a peer that echoes one.
So the two waited for the three that were gone, and never asked the four nodes that had joined
since. The other three regions went on serving and no answer was wrong, but the cluster did not
become whole. One wiped bootstrap node would do, once all the others are gone. It was not run again
on that code; [old-disks.md](old-disks.md#outliving-the-bootstrap-nodes) has the fix.

At d170d30 `scripts/break-real-cluster` caught all seven of its breaks, `ReadWithoutQuorum` this
time as `Linearizable`.

**Backups during handoffs** had only been reasoned about.
`a_backup_taken_while_leaders_hand_off_is_whole_or_leaves_no_file` takes one after another during
trades, while the two leading nodes get SIGTERM in turn and take their shards back. At d170d30 it
ran 25 times, and once more with 30 restarts at random intervals. All 137 backups succeeded, and
restored with gold, items and the order of writes intact.

**Read again, with no fault found:**
- A read that passes another connection's logged reads (`client/following.rs`) still follows the
  newest real write, and counts as begun before them.
- A transaction that locks behind a plain command decides only after it. Two gateways can then each
  hold the lock that the other's plain command needs. That ends when an attempt's timeout does,
  after about half a second, and its second attempt waits before it locks.
- A backup's cut is logged only once the leader's barrier has committed, so serving during replay
  can't leave an acknowledged write out of it.

**Still not covered**, beside the limits above:
- A term that leaves a node and comes back within one backup's cut, under load. Only
  `a_cut_is_not_sealed_if_its_leaders_term_went_away_and_came_back` does that, on an idle shard.
- Power loss with direct IO: killing a process loses nothing that it wrote.
- The background writes are not judged, except that replicas must agree on them. Their rate is what
  was offered, and falls during faults.
- The check's clients speak the Redis protocol, and none is the Rust client.

## Runs at 65be4c5 and 7d64a0e

Made by someone who wrote none of the code. Each is `onetrip-lab check --seconds 900`, run once,
alone on an 8-core machine with its data on the disk. A number is the requests over which every
promise held. At 65be4c5 **two failed**. The last commit, 7d64a0e, has their fix, and repeats them
unchanged.

| Options | Seeds | At 65be4c5 | At 7d64a0e |
|---|---|---|---|
| none | 7108 | 436,518 | 459,242 |
| `--nodes-per-region 2 --tls` | 8202 | **failed**, `Progress` | 469,304 |
| seven regions, 70 to 220 ms apart | 8204 | **failed**, `Progress` | 414,522 |
| none; at 7d64a0e `--seconds 1800` | 8201, 9301 | 438,697 | 907,519 |
| `--topology three-regions --nodes-per-region 3 --background 4000` | 8203, 9302 | 595,691 | 603,960 |
| `--background 10000` | 8205, 9303 | 451,122 | 460,689 |
| `--episodes replace,resize,wipe,stall-then-wipe,roll-back,kill-all` | 8206, 9304 | 464,934 | 495,913 |
| `--topology three-regions --tls --episodes replace,resize,wipe,stall-then-wipe,corrupt,roll-back,storm` | 8207, 9305 | 658,425 | 657,963 |
| `--topology pacific --background 5000` | 8208, 9306 | 568,351 | 590,829 |
| `--nodes-per-region 2 --episodes pause,kill-minority,cut-minority,terminate,stall-then-kill-two-leaders-in-turn` | 9307 | | 438,767 |

**The two failures.** A payment waited 7.6 s in one and 6.8 s in the other, and no answer was wrong.
A leader read old entries for a lagging follower on the shard's own thread, one small read each,
went silent for seconds, and was deposed; then it lagged, and did the same to its successor.
Sampling the thread showed that for 8202's layout. 8204 had the same waves of elections, but was not
sampled. d32d7dc moved the reads to other threads.

**The simulator, at 7d64a0e.** All 63 breaks were caught.
- Of 1,750,000 fresh schedules **one did not settle**: `onetrip-sim replay 3118068465`. The first
  bootstrap node was bootstrapped while it was cut off, no other ever joined it, and no leader was
  elected. `World::change_map` replaced two nodes all the same, since it asks only that some node
  has a map. The bootstrap node noted that growth and was wiped, so nobody could found again. The
  fault is the simulator's: a real `node replace` first reads the map from a serving shard. No
  answer was wrong.
- Of 100,000 `--restless` ones, 3219011123 did not settle. It is the [slow
  drain](simulator.md#restless-schedules): a window of 1 byte, and 148 of 278 entries committed and
  rising.

**Power cuts, at 7d64a0e.** Five machines 90 ms apart, under
`bench --rate 10000 --seconds 85 --retry`: a leader's, then all five at once, twice, with over
200,000 writes acknowledged between one cut and the next. 1,666,172 replies and the final state of
72,411 players were right, and `verify` passed. Writes stopped for 5.9 s, of which the machines were
off for about 3. A few guild writes took 17 s. In a second run, with one cut (896,908 replies, none
wrong), `ss` showed why: connections on which the last request had left just before the cut stayed
open and silent, until the benchmark's own 15 s timeout.

**Changed tests.** The two in `node/tests/contacts.rs` that now erase the `.grown` note too are as
strict as before, by reading: without the note a bootstrap node is in the state that it used to be
in, and the assertions are the same. Keeping the note would have let them pass with the listening or
`join` broken.

**Not covered**, beside the lists above:
- The `.grown` note has tests, but no break, and neither the check nor the simulator empties all
  bootstrap nodes of a live cluster.
- Only the check, on a real disk, would notice a leader that waits for old entries again. In the
  simulator a fetch is always ready when it is next asked for. After a restart, `Log::term` can
  still read single entries on the shard's thread.
- A fetch that a compaction overtakes is told from damage by looking again 200 ms later. Its test
  sets up that race, but cannot force it.
- Real processes never get wrong clocks in the check, and it takes no backups.

Since then, the note has the break `ForgetGrowth` and a scenario that empties all bootstrap nodes,
`Log::term` never reads, and the fetch [needs no
timer](disk-stalls.md#a-cheaper-fsync-and-what-it-cost).

## Runs at 9ce5764

Made by someone who wrote none of the code, each once. **Every promise held in all four checks.**
The first shared a 32-core machine with other work, and a look during it showed threads pinned. The
others had an 8-core machine each, where nothing is pinned.

| `onetrip-lab check` | Requests | Acknowledged in stalls | Settled by ONCE | Sends to a minority |
|---|---|---|---|---|
| `--seed 10401 --seconds 1800` | 933,957 | 21,758 | 5,096 | 2,377 |
| `--seed 10402 --seconds 900 --nodes-per-region 2 --tls` | 449,620 | 11,268 | 2,233 | 875 |
| `--seed 10403 --seconds 900`, seven regions 70 to 220 ms apart | 407,386 | 9,645 | 2,609 | 992 |
| `--seed 10404 --seconds 900 --topology three-regions --nodes-per-region 3 --background 4000` | 632,517 | 14,738 | 2,542 | 1,490 |

**The simulator** ran the same seeds as at 7d64a0e. All 1,750,000 ordinary schedules passed,
3118068465 among them, and all 63 breaks were caught. Of the 100,000 `--restless` ones, **3219011123
still does not settle**. Its trace is the same, byte for byte: the slow drain.

**Power cuts.** Five machines 90 ms apart, under `bench --rate 10000 --seconds 85 --retry`: the one
that led every shard, then all five at once, twice. 1,684,837 replies and the final state of 72,411
players were right, and `verify` passed. Writes stopped for 0.9, 4.6 and 5.3 s; in the last two, the
machines were off for about 2. A few guild writes again took 17 s, as they did when the benchmark
waited out its timeout on a dead connection. That was not traced again.

**The changed test (35a2cc7) is sound.** A real node makes a new map, or notes growth for one, only
in `admin/membership.rs`, after a shard has answered a read of the old map. So no real change can
come before a first leader. The simulator asks for less, only an election, and no judge or limit was
touched. Over the same 1,750,000 seeds, changes of map went from 1,056,081 to 1,046,564 (-0.9%), and
wipes of the last bootstrap node from 31,609 to 31,562. No other count moved by as much as 1%.

**Not covered:** suspending the pins when a host is short of cores. It was read, and changes only
where threads run. But the host took just 23 s of processor time in the long run, so it may never
have come into force.

## Runs at 6c18c2d

Made by someone who wrote none of the code, each once, with new seeds. No answer was wrong and no
write was lost, but **one check and four schedules broke the promise of progress**. Each check is
`onetrip-lab check --seconds 900`, with its data on the disk of an 8-core machine; the last had 32
cores, shared with builds. *Stretched* is the share of looks, one a second into each server's
memory, that found its slots longer than configured. Only then are links with slack held back.

| Seed and options | Requests | Acknowledged in stalls | Stretched |
|---|---|---|---|
| 11501 `--nodes-per-region 2 --tls` | 467,888 | 12,512 | 5% |
| 11502, seven regions 70 to 220 ms apart | 420,139 | 8,333 | 11% |
| 11503 `--topology three-regions --nodes-per-region 3 --background 4000` | 619,803 | 15,572 | 1% |
| 11504 `--background 10000` | 443,865 | 11,747 | 7% |
| 11505 `--set link_rest_us=2000` | **failed** at 211 s, `Progress` | | 1% |
| 11506 `--topology three-regions --background 5000 --set memory_mb=600` | 638,456 | 15,998 | 0% |
| 11507 `--background 20000` | 438,689 | 11,301 | 18% |
| 11508 `--background 10000` | 461,225 | 10,192 | 13% |

**The failed check.** Two trades waited 6.9 and 7.2 s while every shard served and no leader moved.
Nothing committed on their three wallets for 5 s. It was [a circle through a
pipeline](transactions.md#a-circle-through-a-pipeline).

**The simulator.** All 64 breaks were caught. 100,000 `--restless` schedules from 4200000000 passed,
and 3219011123 still does not settle. Of 1,000,000 ordinary ones from 4100000000, **four did not
settle**. At 9ce5764 each has the same trace, byte for byte, so these are old bugs that 1,750,000
other seeds had missed. [bugs.md](bugs.md) has their causes.
- 4100755024: a shard had no leader for good, after two disks were lost at the end of a replacement
  of voters.
- 4100975412: every handoff to a lagging transferee failed, and cost an election.
- 4100313110 and 4100537024: leaders handed over to and fro without end, and served meanwhile.

**Power cuts.** Five machines 90 ms apart, under `bench --retry`: the one that led every shard, then
all five at once, twice. In neither run did a node come back as damaged, and `verify` passed.
- At `--rate 10000 --seconds 120`, 2,411,030 replies and the final state of 73,251 players were
  right. Writes stopped for 0.9, 3.5 and 3.4 s.
- Then on the same cluster, at `--rate 2000 --seconds 110` beside a `preload`, with disks held to
  400 operations a second. Up to the second cut the log's batches averaged about 1 MB, which is
  where a commit is split. 226,538 replies and 14,861 players were right. But this was overload:
  writes stopped for 26 and 12 s while the nodes restarted, under half of those offered were
  acknowledged, and **the `preload` gave up** after a minute with no answer on one connection. That
  was not traced, and its players were only compared between replicas.

**A changed test.** The hand-made log stall of [forty-machines.md](forty-machines.md) now names both
ends of a connection. It is sound: for two whole seconds 100.00% of acknowledged writes were fast,
against about 97.5% around them, and the 1.9 million left unordered are all that came in its 3 s.

**Not covered**, beside the lists above. Every test and scenario that PROMISES.md names exists, and
the check's judges are unchanged.
- Collecting blob garbage. A look every 5 s never found it on in any check: their few keys leave too
  little.
- A hole in a torn batch. These power cuts spare direct writes, and never reorder them.
- Slots that are stretched all the time, or by the rate of writes alone.

## Runs at dac2908

It has the fixes for those five failures, and changes no judge and nothing in the simulator but
three new scenarios. The same person repeated these unchanged, each once. Only seven machines could
be had, so the other five checks were not repeated. No answer was wrong, and no write was lost.

| Check | Outcome |
|---|---|
| 11505, 11501 and 11504 | Every promise held, over 451,965, 451,638 and 438,486 requests. A seed does not fix the timing, so 11505 need not have met its circle again. |
| The same 1,000,000 schedules | None failed. A fix can make another schedule of a seed, so 400,000 fresh ones from 4300000000 were added, and none of those failed. |
| `breaks --seeds 100` | All 64 were caught. |
| The same 100,000 `--restless` ones | **4200077128 did not settle**, though it had before. Nor does 3219011123. |
| Power cuts as in the first run above, with `memory_mb=600` | 2,401,501 replies and 73,251 players were right, no node came back as damaged, and `verify` passed. Writes stopped for 0.8, 3.1 and 3.2 s. Four nodes collected blob garbage between the last two cuts. |

**4200077128 is another [slow drain](simulator.md#restless-schedules), and is open.** With a window
of one byte, batches of one write and three voters left, a new leader replays one write in each
round trip of 220 ms. It had listed 273 records, and had replayed 234 when the 60 s ran out.

## Runs at ffc6a07 and 169a6fa

These follow the splitting of the leader, of Raft's owner and of the server. They were made by
someone who wrote none of the code, each once, on a machine that was shared with builds. No answer
was wrong, no write was lost and no node panicked. **One run failed, because contended transactions
did not drain.**

`onetrip-lab check` held over 107,180 requests, with seeds 27101 to 27104, for 90 or 100 s each.

**A second recorder and judge**, which share no code with the check and are not in this repository,
made the other runs. Each of their keys keeps the order of its writes. So the judge can put all
transactions, the order on each connection and real time into one graph, and look for a cycle. A
backup enters the graph as one read of every key. Nodes were killed, paused, cut off, slowed, wiped
and rolled back, and their logs and disks were stalled.

| Seed | Nodes a region | Beside the usual load | Operations | Outcome |
|---|---|---|---|---|
| 101, 116 | 1 | 30 backups | 364,208 | held |
| 104 | 3 | 13 backups | 104,796 | held |
| 103 | 1 | `memory_mb=128`, and 7,655 requests that waited for the disk | 160,078 | held |
| 111 | 3 | the same with 1,400, and 10 backups | 79,929 | held |
| 110 | 1 | 48 streams of reads across shards, leaders in three regions, 15 backups | 77,759 | held |
| 102 | 1 | FLUSHDB, with 30% of the writes also on two of 30 busy keys | 23,747 | **failed** |
| 107 | 1 | FLUSHDB, with 1% | 140,276 | held |
| 108 | 1 | FLUSHDB, with 0.3%, and `memory_mb=128` | | not judged |
| 109 | 1 | the same, with fewer clients | 45,759 | held |

Only 116 and 27104 ran at 169a6fa. In 108 the recorder sent 12,000 last reads at once, got
`TRYAGAIN` for some, and gave up. The judge noticed all ten kinds of error that were planted in a
record, and servers with the breaks `SkipRecovery` and `SnapshotOvertakes`. It noticed
`SnapshotGoesBack` with leaders in two regions, and missed it in a run with automatic placement.

**The failure.** Hundreds of transactions at once each wanted two of 30 keys, beside keys of their
own. About 25 committed a second, many of the others timed out after 10 s and were repeated, and
some 1,700 retries were still going 25 s after the load had stopped. It is the same with no fault
and no flush, and at 2f33785, so it is not new. No time is promised for contended transactions, but
the queue is long. (This became [H23](bugs/H23-contended-trades-wait.md).) The judge also reported 65 writes that it could not account
for. That was the recorder's mistake: it left out sends that were still in flight when it ended. All
65 were being repeated then, and the feed shows each of them whole and once.

**Pipelined reads of keys that keep changing can still be slow.** In 110, 6% of the streams' reads
timed out. With no faults, the streams' median was 0.4 to 1.4 s with automatic placement, and 1.3 to
2.7 s with leaders in three regions, where the p99 was 8 to 9 s. At 2f33785 it was much the same.

**FLUSHDB answered OK from a region that had been cut off for 10 s.** It had been sent before the
cut. The gateway says OK once every shard has flushed, and stops waiting for the deletions of a
shard that does not answer. The documents now say so.

**The two tests that 777a65d changed** were at fault, and the system was not.
- The backup test's script met a documented limit on processor time. Its replacement is as strict:
  with the sending of long requests in parts turned off, it fails as it should.
- The feed test failed in its own self-check, after the copy had matched the store. The change was
  slightly less strict, since its two last increments of `gold0` would hide that wallet's skipped
  changes. They now go to a key of their own.

**Not covered:** power loss, and runs of more than two minutes.

## Runs at b29b8c2 and 073fc3e

These follow the changes to who campaigns first, to handoffs to stand-ins, and to trusting a
restarted owner. They were made by someone who wrote none of the code, each once, with new seeds and
the second recorder and judge. **Every promise that was judged held, and no node panicked.**

**Power cuts, at b29b8c2.** Five machines were 90 ms apart, and a sixth recorded. No node came back
as damaged or old. About 3,000 writes or more were acknowledged in the second before each cut of all
five. Writes then stopped for 4.4 to 5.8 s, of which the machines were off for about 2, and for 9.3
s when a second cut came during the restart. These two runs judge no time limits. Seed 231 repeated
the cuts of 211 at 073fc3e: again no node came back as damaged or old, over 4,800 writes were
acknowledged in the second before each cut of all five, and writes stopped for 5.0 s each time. It
judges no time limits either.

| Seed | Commit | Nodes a region | Faults | Operations |
|---|---|---|---|---|
| 211 | b29b8c2 | 1 | Power cuts: one machine, another, then all five three times | 825,653 |
| 212 | b29b8c2 | 1 | Power cuts, with disks held to 600 operations a second: two machines behind a partition, one, and all five five times | 764,022 |
| 201 | b29b8c2 | 1 | Nodes away for 2.5 to 10 s, some failing again as they return; 32 backups | 490,251 |
| 202 | b29b8c2 | 3 | The same, without backups | 462,106 |
| 205 | b29b8c2 | 3 | The same, with partitions, short pauses and leaders in two regions | 296,465 |
| 203 | b29b8c2 | 3 | Every kind in the section above; 24 backups | 348,699 |
| 204 | b29b8c2 | 1 | Every kind in the section above | 340,612 |
| 206 | 073fc3e | 3 | Log stalls, then kills and wipes; flickering links; nodes away | 300,290 |
| 207 | 073fc3e | 1 | Busy nodes, and us-east away three times for 12 s | 283,487 |
| 231 | 073fc3e | 1 | Power cuts: one machine, another, then all five three times | 824,369 |

Seeds 201 to 207 ran on one shared machine. Only in 207 did the logs show us-west being elected and
then handing off to eu, one shard after another.

`onetrip-lab check` held over 116,031 requests at b29b8c2 (seed 28201, and 28202 with three nodes a
region), and over 62,291 at 073fc3e (28203). At 073fc3e, 5,000 schedules from 4400000000 passed, and
all 114 breaks were caught. The two scenarios that it changed each still catch a break.

**Changed tests.**
- Two stories in `sim/tests/placement.rs` now allow 11 s for eu to stand in, where they allowed 2.
  That is the new design. They still count every move, require a leader for each shard within 1 s,
  and fail if eu campaigns first. But no story there required the handoffs to a stand-in to be slow:
  all 18 passed with the old span of 2 s. One has since been made to, and fails with that span.
- The story of the swamped stand-in is as strict. It fails if more work no longer excuses a node's
  queues.
- The feed test's own key (af9c389) is sound, by reading. No other command in the test writes that
  key, so its last increments hide nothing.

**Not covered:** power cuts with several nodes in a region; FLUSHDB and cold reads; and runs of more
than three minutes. The failure of seed 102 above was not run again, and is still open.

## After the second attempt at failures at peak

An independent check recorded 1.38 million operations at 9e01218, with a
client and a checker of its
own. Among them were 107,000 across shards and 35,000 repeats under
ONCE. There were five runs, with two or three nodes a region, one worker thread, busy nodes, and in
four of them too little memory. The 64 faults included kills, pauses, cuts, slow cores, disks and
links, wipes, a rollback, leaders that died during a stall, and the loss of two regions. No promise
was broken, and the checker caught all nine corruptions that were put into a record.

**Not covered:** expiry, the feed, backups, and the promises of progress. The machine was short of
cores, so the two runs with fifteen nodes were overloaded throughout.

**Changed tests.** `a_slow_witness_is_renamed_only_where_another_is_quicker` had its sync delays
halved, since a slow disk now counts twice. A reviewer found that less strict, and it now also runs
the old delays as a want of cores. Three stories of a dead leader now wait a minute for eu to stand
in. They keep every assertion, and were judged as strict.

The check was repeated at 90fe8a8, for 170 s and 95,000 operations, and again found no breach. That
commit changed the story of the lost region. A reviewer showed that it then passed with quicker
handoffs, or with no waiting at all, and gave the assertions that it has now.

### After the last change to placement

Another recorded 1.2 million operations at f80383d, with a client and a checker of their
own, two nodes a region and busy leaders. Leaders were killed, paused for 70 s and wiped, some during
log stalls. us-east was cut off and then its stand-in killed, and up to three regions were lost. No
promise of safety was broken, expiry included, and all 13 planted corruptions were caught.
`onetrip-lab check --seconds 120 --seed 770213 --nodes-per-region 2` held over 63,837 requests.

**Writing once took longer than 5 s to resume.** After us-east-1 was paused, two probes were refused
at 5.2 and 5.6 s, and some writes waited 6.4 s. Other tests had the machine's load average at 340,
and three other nodes called themselves stalled in those seconds. The promise assumes that the
remaining machines keep up, which they did not. On a quiet machine, pauses delayed writes by 1.4 s at
most.

**Not covered** by that checker: power loss, disk faults, single links, clocks, changes of
membership, backups and the feed.

## The outer layer

Nearly all the bugs of 0.4.0 were in the gateway's features, which this check did not use. Four more
clients now run in each round, for batches, functions, caches and messages. Each judges its own
replies, since it has its keys to itself. The second cluster also holds a flush, a library and a
cordon in a paused node, and raises the timeout meanwhile.

With the server of 0.4.0 and seed 1, the check fails twice. The three held commands all take effect,
and a waiter that had left swallows its job. The four clients found nothing in that run of 30 s, so
their judges have not been seen to fail. The bugs of 0.4.0 in those features need rarer commands or
exact moments. A later run of 60 s with seed 4053 failed in the same two ways, and in no other.
