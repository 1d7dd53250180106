# A chain is only a shortcut

## The problem

[Chains](order-without-tags.md) made a pipeline's commands share an attempt, and so its fate. Outside tests showed nine bugs of that kind, from
[O7401](bugs/O7401-expiring-keys-fail-a-pipeline.md) to [O7409](bugs/O7409-closed-tag-fails-whole-pipelines.md). Most were an attempt that
came to nothing and was repeated unchanged, or a refusal that reached commands which had not caused it.

## The options

| Option | Why not, or why |
|---|---|
| Send plain commands, and wait at each change of shard. | It is exact, but 100 keys take the whole timeout. |
| Keep untagged keys in one shard. | Stored keys would move, and one thread would serve the game. |
| Hold the keys, and run each command in its own shard. | No value would travel, but it needs new steps and a new recovery. |
| Shrink the chain after any two attempts that come to nothing. | A lost lock looks the same as a job. Contended chains would shrink, take more turns, and end up one command at a time. |
| Have the leader name the cause, and shrink only for size. | Chosen. It was the only one built. |

The rule is that a shared attempt runs its first commands and gives the rest back, and that a command fails only for what it would
have met alone. `transaction/chain/setbacks.rs` has all that follows from it.

- One window takes the place of the two limits for sizes with locks and without. The limit on a step's work stays apart, since a window that
  doubled would overshoot it every other time, and fail the attempts that follow.
- An early lock's answer may come after its decision's. So what it names is applied to the jobs even if the attempt has ended.
- Only the first command on an obstructed key goes alone, since the obstacle is gone when that returns. A closed tag stays closed, so
  its commands are all refused at once.
- Waiting for a turn has no cause to name. A chain of up to eight commands waits 150 ms for each, which is about what going alone takes, and then goes alone.
  A longer one could not do so within its timeout, and waits as before.

An expiry is no reason to go alone. Stopping at the first key that has ended trails the expiries if the keys come in that order, and loses
every session. Taking the key for absent without writing that back lets a slower leader show it again. So the decision deletes it.

## The numbers

These are single runs of the outside tests' programs, on a machine with a load of 50 to 100. The figures before are from their reports.

| | Before | After |
|---|---|---|
| Renewing 1,000 sessions, of which 100 end each second | all fail after 10 s | 0.5 to 1.3 s |
| 900 callers of a sliding window on 100 keys, from 45 connections | median 9.7 s, over half fail | median 1.2 s, none fails |
| Pipelines beside a job of 5 s that do not name its key | 5 s | at most 0.6 s |
| 200 writes, and 200 reads, with the leaders cut apart | all fail after 10 s | medians 1.3 and 2.5 s |

0.5.0, which kept no order, answers that sliding window in 0.12 s. What remains is the gateways' turns at the shared keys.

### Turns at shared keys

Fifty connections in three regions ran a rate limiter, a lock and a session store on 500 keys for 10 s each. The three versions ran side by side,
on a machine with a load of over 100. These are the medians in ms, before the last change below.

| Calls in a pipeline | 0.5.0 | Before | After |
|---|---|---|---|
| Limiter: 1, 4 and 20 | 107, 157, 203 | 107, 342, 2,346 | 107, 309, 1,898 |
| Lock and unlock | 109, 164, 263 | 111, 265, 2,637 | 109, 268, 2,450 |
| Session | 116, 119, 215 | 105, 253, 4,980, with 409 refused | 106, 265, 2,155 |

In the simulator, pipelines of 20 took 1,550 ms on 500 keys but 590 ms on 100. A gateway merged only the chains that shared a key with the first, so
with more keys it took more turns. We tried these rules there, with 50 connections, or 20 for the longest pipelines.

| Median and 99th percentile, ms | 4 of 500 keys | 8 of 500 | 20 of 500 | 100 of 5,000 |
|---|---|---|---|---|
| Merge the waiting chains that share a key with the attempt | 150, 485 | 650, 1,945 | 1,550, 2,945 | 925, 1,525 |
| **A chain that has waited merges all that have** | 150, 445 | 685, 1,470 | 1,065, 1,690 | 780, 1,315 |
| Any chain merges all that have waited | 150, 465 | 775, 1,780 | 1,185, 1,795 | 780, 1,315 |
| That, and a gateway has one attempt on contended keys at a time | 165, 620 | 750, 1,410 | 585, 1,515 | 585, 1,175 |

The last is the quickest under heavy contention, but one stuck attempt would hold up chains that share nothing with it. So the second was chosen.

## The check

`sim/tests/untagged/compared.rs` runs random pipelines as chains and command by command, among expiries, large hashes, jobs, waiters, closed tags,
cut leaders and rival chains. It compares the replies and what is left, and bounds the round trips. Full disks are the gateway's business,
which the simulator does not run.
