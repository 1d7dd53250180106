# The fence, and readmission within a term

## The problem

Every restarted replica is doubted, so without a majority that had kept running, an election needed
every region ([O5](bugs/O5-four-regions-wait-for-the-fifth.md)). That included regions which had
been dead for days. We played nine everyday faults on real processes, with the missing regions
killed 15 s earlier. In five of them 0.3.0 took no write until `onetrip trust-disks` was run.

A restart also cost each of the node's shards a new term, which voids every request under way. At
peak load a node's return refused more requests than its death.

## What can be had

Take five regions, with E silent. In one run, A to D crash and restart on sound disks. In another, C
and D crash, E returns, A, B and E complete a write, and then A and B go back to older disks. A to D
cannot tell the two apart. So either A to D wait after their restart, or A, B and E wait after E's
return. The fence only chooses which, and we make that choice voter by voter:

| The voter | When it is fenced | Why |
|---|---|---|
| Its connections closed while it was reachable | After one election timeout | It comes back doubted, so A, B and E could not serve anyway. |
| Silent to every voter, or stalled | After 60 election timeouts | It may be cut off. Partitions that change sides at once must go on serving, and 10 s seemed too short for that. |
| The same, and another voter is told to stop | At once | This does what the notes of clean stops did. |

A single delay of 10 s was the first proposal. It fails `stop-in-turn`, whose regions die 1.2 s
apart, and it gives up the partitions above for nothing.

## How a voter is kept out

| Option | Verdict |
|---|---|
| Make it a learner | Raft's quorum would shrink to two of three, which two old disks can forget. |
| Leave it out when commits are counted | The leader, raft-rs and every client count, so views would need a new form. |
| Go by the committed fence | After a crash, the longest log need not know what is committed. |
| **Send it no entries, and go by the end of the log, in two steps** | Chosen. What it lacks it cannot acknowledge, so no counting changes. |

## What we got wrong on the way

- **Keeping it out of commits is not enough.** With its vote, a candidate wins a term that the
  others, after one forgets, give away a second time. The break is `CountBarredVotes`.
- **A lost disk made the fence permanent.** With three regions, one fenced and one emptied, no
  majority was left to lift it, and 0.3.0 mends that by itself. So a lost voter counts towards the
  majority that lifts a bar.
- **That in turn is unsafe if a lost voter and an excused one both count towards everybody.** Let D
  and E be excused and C lost. A and B lift the fence, C is replaced, and A and B go back. They and
  C's old node would then be everybody. Having all survivors hold the entry did not help, since the
  old disks may be from a time when only E was excused. So the two never combine, and a restart
  beside both a dead region and a lost disk still waits.
- **Three unfenced witnesses of a superquorum are not enough.** Recovery would have to take the
  excused one for a holder, and a rival write would pass too. No barred record counts at all.
- **After the operator's word, leaders came and went for ever** (seed 1266 with `--forgetful`). A
  mute voter that nobody had trusted was neither gone nor of any use. It now counts as gone.
- **Of three nodes that were killed together, the nearest was barred,** since the farthest still
  seemed to work. The operator then had to overrule that too. A test with real processes showed it.
- **A stopping node took a peer with a hung disk for one that stays,** and left before the fence
  stood. `a_node_that_stops_cleanly_beside_a_lost_minority_serves_again` showed it.

## Readmission

[O2](bugs/O2-disk-a-moment-old-loses-a-write.md) turned this down, because it seemed to need boots
in the state, the views and the client. One entry that is committed without the replica does for the
log and for forgotten votes. What remains are its earlier run's records.

| Option | Verdict |
|---|---|
| Stay doubted until all earlier deadlines have passed | Ten seconds for each node of a rolling restart. |
| Put the boot on each answer of a witness | Eight more bytes on the busiest message. |
| **A write names the view in which it was first sent** | Chosen. The field was there, and only a repeat fills it differently. |

The model needs three restarts of one witness to show the last rule. Its first run records a rival,
its second records the write, and its third gets the first one's disk back. So a doubted witness
whose log lacks its readmission lists nothing.

The check comes after a tag's lease holders have been added to its quorum. A readmitted holder must
not be taken to have a record that only its earlier run had.

## The checks

`crates/model/src/restarts` has the log and the witnesses apart. Each of its ten breaks gives a
counterexample. It has no changes of members, no handoffs and no operator, which only the simulator
covers.

| Model | States |
|---|---|
| 3 replicas, 3 leaders, 4 entries, 1 old disk (run once; 3 entries are kept) | 24,639,034 |
| 3 replicas, 1 excused, 3 leaders, 2 entries, 2 old disks | 3,064,449 |
| 5 replicas with 0, 1 and 2 excused, 2 leaders, 2 entries, 2 old disks | 287,439, 1,353,186 and 330,443 |
| 5 witnesses, 3 named, 3 old disks (run once; 2 are kept) | 65,566,338 |
| 5 witnesses, a superquorum, 2 old disks | 13,658,488 |

Each of the eleven new breaks in the code gives a wrong answer in a scenario. After seed 1266 was
mended, 6,800 schedules passed, of which 1,700 were `--harsh --forgetful`. The outside checker
passed three episodes of `stop-in-turn`, over 186,581 requests.

Two checks changed with the rules, and want a second reader. The simulator's operator now also ends
a wait in which barred voters are lacking beside a destroyed node. And
`a_restarted_node_takes_nothing_back_until_all_its_replicas_have_caught_up` now drops the node's
entries, where it dropped its answers: without a new term, it was sent those entries anyway.

On real processes, one run of each, on a crowded machine. The time is that of the first write after
the last node was started:

| Already down | Then | 0.3.0 | With the fence |
|---|---|---|---|
| None | All five crash | 1.3 s | 1.3 s |
| One | One crashes | 0.5 s | 0.5 s |
| One | A rolling SIGTERM, paced by `/readyz` | 0.3 s | 0.2 s |
| One | A rolling SIGTERM, not paced | waits | 1.9 s |
| One | A rolling SIGKILL, paced by `/readyz` | waits | 0.4 s |
| One | Two crash | waits | 2.0 s |
| Two | One restarts with SIGTERM | 1.8 s | 1.7 s |
| Two | One crashes | waits | 1.6 s |
| One of three | One crashes | waits | 1.7 s |

A second of each is the time that a starting node gives silent peers to object to its disk.

## What was deleted, and what that costs

The notes of clean stops are gone, with their custodians, seven breaks and the delay of
`trust-disks`. So is the wait for peers to vouch, on which safety had not rested since O2. A node
still counts its peers' restarts and answers `Resume`, since 0.3.0 needs both.

Two cases served by the notes and now wait. A node of 0.4.0 restarts beside a whole lost minority
before the upgrade is finalized. Or a majority is stopped in the same moment, and only some of it is
started again.

## Seed 581

It [once failed to settle](stream-of-records.md) with `--harsh --forgetful`, on an unfinished
build. It passes on 0.3.0, so its cause stays unknown.

## Review

2,700 fresh schedules passed, with old disks beside local reads, handoffs and a version that is
raised half way. Reading the code found five faults that they had missed, and each was then shown in
a scenario. Two lost an acknowledged write. Both lay between the model's two halves.

- **A leader excused a voter in the middle of its recovery.** The voter had died between its vote
  and its list. The next recovery did without it, so one old disk of three lost a write that only
  witnesses held. A voter is now excused only behind the barrier (`ExcuseBeforeBarrier`).
- **A doubted witness judged the age of its records by its log,** which a pre-vote or a welcome
  catches up. It then listed a rival, and that was replayed in place of a completed write.

  | Option | Verdict |
  |---|---|
  | Go by the log as this run found it | One more restart in the same recovery undoes that. |
  | Drop the records when the readmission arrives | It may not be committed, and they are then needed. |
  | **Save where the log ended, beside the records** | Chosen (`LeaveRecordsUndated`). It costs a restarted replica one more save. |

- **A hang-up stood for 5 s, even if the node was back.** A partition in that time fenced a sure
  voter at once. A later message now ends it.
- **One reset link fenced a voter for good,** though the others reached it. With three regions, the
  leader's death then stopped the shard. That fence is now lifted after 5 s. A death within those
  5 s still stops it, since fencing any later would fail regions that die in turn.
- **A stop fenced a voter whose disk had just recovered,** since its node counts as stalled for 2 s
  more. One that keeps up with the log is now spared.

One more case served in 0.3.0 and now waits. A minority is cut off, another region is stopped
cleanly, and the cut heals before that region is back. Without the fence at a stop, it would be the
restart during the cut that waited. The notes served both. We kept the fence, since starting the
stopped node ends this wait, and the other needs the operator's word.

The three checks that changed are as strict as the new rules allow. The simulator's operator still
acts only beside a voter that is gone for good or cannot answer. The lab's nemesis trusts the same
nodes as before, only all in one pass. The test of placement still has one replica that cannot catch
up.

With the fixes, the outside checker passed all 36 episodes on five regions, and 21 on three. At a
load average of about 150, one shard took 15 s to serve after a restart of all nodes, which 17 more
such episodes did not repeat. The experiment `upgrade` failed at that load too: beside 0.3.0, shards
were still changing leaders 90 s after one was killed. At about 90 it passed. We take both for want
of cores, but have not shown that.

## The operator's word beside an unsaved vote

No check of the model has both. One that does finds a run in which a voter answers from memory, crashes,
is trusted, and then confirms an entry of the term before. The model lets an append arrive at any time,
and this one outlives both its sender's process and its receiver's, which no link allows. We have not
shown that every such run needs that.
