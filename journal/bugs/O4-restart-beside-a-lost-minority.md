# O4: a node that was stopped cleanly beside a lost minority never served again

## How it showed

With one region of three down, or two of five, a clean restart of one more node stopped the cluster
until the operator ran `onetrip trust-disks`.

## The cause

The node could not tell its own disk from an old copy, and too few peers were left to elect a leader
without it. After a crash [that cannot be helped](O5-four-regions-wait-for-the-fifth.md). But a node
that stops cleanly knows that its disk has all that it has promised, and only has to show that it
has not run since.

## The fix

The node leaves a note, which names the processes in other regions that saw it stop. The next start
skips the election if none of these *custodians* has heard a run in between, and if the shard has
held no election. The protocol has the rules.

The first design had a custodian in every node of just a minority of regions, asked each which boot
it had heard last, and relied on the vouching to bring every run to a custodian's notice. It had
three holes, which we found by reading:

- A late heartbeat of the stopped process would hide a run in between. So custodians count changes,
  and a late heartbeat can only raise the count.
- A custodian can be replaced while the node is away, and its successor can vouch in its place. A
  custodian may not learn of the new map, so comparing maps does not close that. The replicas now
  rule an election out by their terms and voters, and nothing rests on the vouching.
- The operator could trust the node, on its true disk, while the custodians were cut off. They could
  then not tell that from a run in which it had never started. So the operator's word now waits until
  a custodian has heard the node.

## The test

`a_node_that_stops_cleanly_beside_a_lost_minority_serves_again` stops each region's node in the
simulator, beside dead, paused and hung ones. With real processes there is
`a_clean_stop_beside_a_lost_region_serves_again_but_its_copy_does_not`. One schedule in twelve, and
one in four with `--forgetful`, stops nodes again and again, and puts back the disks that they left.
Each of these breaks gives a wrong answer in its scenario:

| Break | Scenario |
|---|---|
| `NoteServesTwice` | `stop_note_serves_once` |
| `RestartedCustodianConfirms` | `restarted_custodian_confirms_no_stop` |
| `SilentCustodianConfirms` | `silent_custodian_confirms_no_stop` |
| `NoteFitsAnyLog` | `stop_note_fits_only_its_own_log` |
| `DoubtedLeavesNote` | `doubted_node_leaves_no_stop_note` |
| `TrustBehindCustodians` | `trust_waits_for_a_custodian` |
| `ResumeAfterElection` | `replica_does_not_resume_after_an_election` |

Of the first, second, third and fifth, 2,000 random schedules caught only the first.

## The cost

- A stop takes two more fsyncs, and waits for the peers' answers: one round trip, or up to 2.5 s if
  a peer has just died.
- `onetrip trust-disks` fails on a cleanly stopped node while all its custodians are silent
  ([O282](O282-trust-disks-succeeds-and-nothing-serves.md)).
- Heartbeats and two new messages make `WIRE_VERSION` 12. Writes cost the same.

## What still waits

The note is void if any custodian has died or restarted, if the node was doubted when it stopped, or
if its first start was cut short. It does not help a shard that was in the middle of an election or
of a change of voters. The node then counts as crashed. It still costs each shard an election when
it returns, which its replicas merely need not wait for.

## The review

It tried copies of two nodes that had stopped at once, and random schedules with `--forgetful`,
`--meddling`, `--restless` and `--harsh`, and found no way to make a note vouch for an old disk. It
found that restarts in turn often met an election
([O281](O281-stop-during-an-election-strands-a-shard.md)), and that `onetrip trust-disks` no longer
ended every wait ([O282](O282-trust-disks-succeeds-and-nothing-serves.md)).

In 0.4.0, [the fence](../fence.md) has replaced the notes of clean stops.
