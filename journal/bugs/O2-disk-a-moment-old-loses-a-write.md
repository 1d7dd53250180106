# O2: one disk that lacked its last fsync lost an acknowledged write

## How it showed

A witness restarted on a copy of its disk from a moment before a fast write. When the leader died,
its successor discarded the write, although it held the record itself. A power cut of all nodes with
one such disk did the same, and so did one flipped bit in a log's last batch.

## The cause

We only tried to recognise old disks, by the log sequence numbers that peers had heard. A witness
answers the client before any peer has heard of that fsync, so the newest copies always pass. The
replica then voted, and said that it did not hold the write, as if it had forgotten nothing.

Our checks could not see this, since they put a copy back only once peers could recognise it (T1).

## The fix

Every restarted replica is doubted until a term has begun after its restart. An election and a
recovery need a majority that is not doubted, or everybody. [The
protocol](../../docs/protocol/disks.md#restarts) has the rules. These options were weighed by argument:

- *Admitting each restart through the log* spares the election. But it needs boots in the replicated
  state, the views and the client, and a new way to count commits.
- *Catching up before the replica opens*, as in Viewstamped Replication, is not safe here. A peer
  may take a late append, which a client adds to the report of the dead process.
- *Replacing the voter and keeping its data* leaves nobody to let the new ids in after a power cut.
- *Saving that a node began with an empty folder*, so that it can say which replicas are lost, needs
  that note to be cleared at the right moment. Some bits of the disk's id in each replica's id need
  nothing saved. One time in a million, two disks share those bits, and the operator must end a wait
  that would have ended by itself.

The simulator found two faults in the first version. A restarted learner called only the nodes that
its disk knew of, and so never a leader that was being replaced. It now answers heartbeats with its
call. And a leader counted a mute replica towards its quorum, and so kept a lead that it could not
use beside a hung disk and cut links.

A peer that was away may object to a disk after its node has caught up. The node now ignores that,
since its region no longer counts as faulty, and another may be faulty by then.

## The test

`a_power_cut_and_an_old_disk_that_nobody_recognises_lose_no_write` does it to real processes. In
three schedules of ten, and in all with `--forgetful`, the simulator's crashes leave copies of any
age. It also restarts nodes during lasting outages. `onetrip-lab check` has the episode
`roll-back-unseen`. Each of these breaks gives a wrong answer in its scenario:

| Break | Scenario |
|---|---|
| `TrustEveryDisk`, `WelcomeInOldTerm`, `SureOnceWelcomed`, `BelieveDoubtedLists` | `old_witness_vetoes_no_write` |
| `DoubtedListVetoes` | `power_cut_with_an_old_disk_loses_nothing` |
| `CountDoubtedVotes`, `DoubtedCandidateWins` | `doubted_votes_make_no_majority` |
| `WelcomeBeforeCommit` | `forgotten_vote_undoes_no_write` |
| `RepeatVoteForDoubted` | `old_leader_does_not_win_its_term_again` |
| `CountVotesForEarlierBoot` | `votes_for_an_earlier_boot_do_not_count` |
| `RetiredCountsAsLost` | `retired_replica_is_not_lost_whatever_its_map_says` |
| `DoubtedConfirmsReads` | `doubted_replica_confirms_no_read` |
| `DoubtedRecords` | `doubted_witness_records_nothing` |
| `RecordWithoutLeader` | `witness_records_only_under_a_leader` |

Two rules have no break, since we found no story that needs them: that a doubted replica votes only
if the request names its boot, and that lists count only for the boot that asked. The four breaks of
the vouching are gone, since they no longer lead to a wrong answer. `crates/model` does not have
these rules.

## The cost

- **An election in each shard of a node that returns,** also after a clean stop. In the scenario
  `restart_costs_one_election`, requests waited 92 ms for it, and the fast path was closed for 182
  ms. As after any election, the leader's cache starts cold, and copies of the shard start anew.
- **The pause at a node's return, with real processes.** Nine connections in us-east, us-west and eu
  wrote without a break to five regions with two shards, on a crowded machine, while sa-1 returned
  eight times. The slowest write took 278 to 329 ms in the 5 s after a return, against 143 to 151 ms
  in the 2 s before it. It made no difference whether sa-1 had been killed or stopped, and no write
  failed. [H26](H26-writing-resumes-late.md) has the simulator's figures for many layouts.
- **A restarted node counts later,** by about 450 ms in that scenario, and not at all while the log
  is stalled. Until then it is no witness. If it makes a majority with regions that fail in that
  time, the shard waits for them or for `onetrip trust-disks`.
- **After a restart of all nodes, only the longest log can win,** by everybody's votes. A voter that
  is gone for good then needs the operator, even if its replacement runs.
- Votes and lists have a new form, within `WIRE_VERSION` 11. A write costs two more comparisons.

## The review

A review read the rules against their argument, and ran further schedules and scenarios. It found
[O160](O160-power-cut-and-a-cut-link-stop-a-shard.md),
[O161](O161-replaced-replica-counts-as-lost.md) and [O162](O162-spared-node-is-refused-for-ever.md).

It also argued that a candidate in the middle of a replacement may be none of a winner's
"everybody". That proved true, and is [O220](O220-forgotten-vote-elects-a-changing-voter.md).
