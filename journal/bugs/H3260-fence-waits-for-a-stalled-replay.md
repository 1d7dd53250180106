# H3260: the fence waited for a replay that had met a lock

## How it showed

An outside check of the promises killed five regions 1.2 to 2 s apart, and started the last four. A
shard then waited for the first. That happened in 2 of 10 such episodes, under a load with trades.

## The cause

A dead voter may be the only sound witness of a write, so it was excused only behind a barrier. A
replay that meets a transaction's lock waits for the release, and the barrier waits with it. That took
1.3 s and more, and each new leader began the wait anew.

## The fix

Once only such writes are left, the leader logs their bodies with the excusal. They stay in the
replicated state until the barrier, and a successor takes them from there. That is the recovery that it
would have made from its predecessor's lists. It may fence from its first entry on.

| Option | Verdict |
|---|---|
| Excuse with the leader's first entry | It loses a write with one old disk (`ExcuseBeforeBarrier`). |
| Log only the ids, and wait for the dead voter if a body is missing | Recovery would need a third rule for who may hold a write, and would still wait beside an old disk. |
| Resolve the locks sooner | The deciding shard may be without a leader itself. |
| **Log the bodies** | Chosen. |

## The tests

The model `restarts/recoveries.rs`, and the scenario `voter_is_fenced_while_a_replay_waits_for_a_lock`,
which loses a write under the break `AskWitnessesForStalled`.

## The cost

There is a new kind of operation in the log, and a new field in the state, so it needs a finalized
upgrade. The fence still waits for the barrier if the stalled requests are over 2 MiB, or if one takes
its date from a witness that was frozen. A large backlog must be replayed first in any case, since
no leader may do without a witness before the log has what that one held.

## Afterwards

Of 17 more episodes, at a load average of up to 266 on 32 cores, one waited, for another reason. Seven of
its shards fenced the first region within a second. In the eighth, the first candidate lacked two entries
and lost, and there was no leader for 2.9 s. Only a leader can fence.

The same check's `kill-all` cannot be met while a region stays down. All five die in one moment, so no
entry can be logged in between, and [the proof of O5](O5-four-regions-wait-for-the-fifth.md) stands.
