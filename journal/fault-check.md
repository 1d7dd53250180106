# How `onetrip-lab check` judges a real cluster

The simulator runs the protocol, but not the gateway, the sockets, the threads, the write-ahead log or the
store. The check covers those, and knows only what a Redis client and an operator can see.

## Making linearizability decidable
The search for an order is exponential in the number of requests open at once, and a write that ended in
UNKNOWN is open for ever. Killing a gateway makes such writes by the dozen. A timeout is not a pass, so the
histories have to be easy by construction, without being easy on the cluster:

- Keys come in small groups that no request spans. A team of one to six clients uses a group for 150 requests.
- Nearly every write answers with what it found (`SET .. GET`, `INCRBY`, `APPEND`, scripts that return
  balances), so a wrong guess by the search fails at the next step.
- At most four writes without a token may be in flight or in doubt in a group. Further ones go under ONCE and
  are repeated until their fate is known.

Options that were weighed and not built: one history per key is cheaper, but cannot see half a transaction;
inferring a dependency graph, as Elle does, scales further, but would be a checker of our own to trust.
With the whole group as one object, Porcupine's answer for a group that spans shards *is* strict
serializability, and one model of 100 lines serves every workload.

Two promises that are not linearizability went into the same search. Pipeline order: a step is illegal once a
step pipelined after it on the same key has been taken, unless it is in doubt, in which case it is dropped.
Expiry: the deadline lies between send + TTL and reply + TTL, and an expired key never comes back.
Writes that got TRYAGAIN are left out, so that nothing can explain their effects.

## Knowing that the fast path was tested
The servers' counters would say so, but they reset when a node is killed, and the check should not take the
server's word. While the log is stalled nothing can commit, so a write sent and acknowledged inside a stall
was completed by witnesses alone. Every run starts with a stall that ends in the leaders' death, and fails if
no such write was recorded.

## Staying within the assumptions
An episode makes at most a minority of regions forget, and the next starts when the cluster is whole again.
Within the episode the nemesis is free to kill those who remember: the cluster must then wait, not guess.
Damage to a file may go unnoticed for long (an obsolete file, a block that nobody reads), and would then count
against a later episode's minority. So after `verify` has read everything, a node that has not noticed is wiped.
A copy of a disk is at least 2 s old when it is put back, outside the window that cannot be detected.

## Does it bite?
Unit tests give each checker a bad history and its innocent twin. `scripts/break-real-cluster` runs the whole check on
servers with one rule broken, for a minute at most:

| Broken rule | First breach reported |
|---|---|
| `SkipRecovery`, `DropOnNewTerm`, `ReplayOutOfOrder` | an acknowledged write is missing |
| `NoDeduplication` | a write took effect more than once |
| `ReadWithoutQuorum` | a region that could reach no majority answered |
| `SkipWriteBack`, `PatrolIgnoresCommit` | gold was made or lost |
| `TransactionOvertakes` | **not caught**, and so not in the script's default list |

That break needs two messages from one gateway to change places, which TCP allows only around a change of leader. The
simulator reorders at will, and catches it.

The first such run showed a flaw in the judge. Every request across shards was getting an error then, so every one was
in doubt, and the search had grown to 5 GB when it was stopped. Now the direct checks come first and the search runs only
if they pass, for 20 s a group at most. A good round of 20,000 to 40,000 requests is judged in about a second.

## What it found
Three bugs that the simulator had not (see [bugs.md](bugs.md)): replay showed keys whose time had run out, `node replace` could
fail at its last step, and a dead gateway's locks outlasted 5 s when the leader moved twice. None lost a write. It also met the move
that hung when the leader sat on the drained node, which the simulator had found too.

## What it cannot see
SIGKILL keeps the page cache, so the check says nothing about fsync. The tests with `bad_disk.c` do, by making
fsync hang or fail, and so does the simulator. A seed fixes the episodes and the clients' choices but not the
timing, so a failure is understood from its saved history and logs, not by replaying it.

## Two tests that were wrong
The first corrupt-log test flipped a bit in the oldest copy of a key in the write-ahead log, and demanded that the
node notice. It did not, and rightly: raft-engine checks a batch's entries when they are read, and that witness
record had been dropped. It became two tests. One makes the same flip and demands right answers. The other flips
a record that is still pending, kills the leader, and demands both that the node notices and that the write survives.

The clients first retried a pipeline's writes one after another, while the judge counted each one's wait from its first
send. With seed 21 it called a write stuck for 7 s, of which the client had spent 4.1 s on the write before it, partly on an
idle repeat; no send had waited over 2.3 s. Retries now go together. As the client's own delay no longer counts, the limit came
down from 7 s to 6 s, at which the waits behind the patrol's bug (6.1 s and more) are still a breach.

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

## The last runs, at f833036

Made after the last change to the code, by someone who wrote none of it. Each is `onetrip-lab check`, with 2,000 unrecorded
writes a second on top, on a machine shared with other checks. Each was run once, and **every promise held in all four**.

| Options | Minutes | Requests | Episodes (kinds, of 21) | Acknowledged in stalls | Settled by ONCE | Sends to a minority |
|---|---|---|---|---|---|---|
| `--seed 31 --seconds 1800` | 30.2 | 875,632 | 167 (21, each 7 times or more) | 24,257 | 5,421 | 2,315 |
| `--seed 32 --seconds 200 --nodes-per-region 2` | 3.5 | 104,301 | 19 (19) | 2,783 | 492 | 250 |
| `--seed 33 --seconds 150 --topology three-regions` | 2.5 | 97,258 | 17 (16) | 3,491 | 461 | 344 |
| `--seed 34 --seconds 150`, seven regions 70 to 220 ms apart | 2.9 | 69,401 | 16 (15) | 2,842 | 467 | 81 |

Every test, scenario and property that PROMISES.md names exists, and each promise that it gives to the check has a judge there.
Reading the judges showed these limits:

- `Progress` counts a request's wait only while every node is back and every shard serves. Nothing here times requests or
  locks while a minority is still down, or during a recovery. PROMISES.md now says so.
- `Durable`, and the direct checks for a doubled or a refused write, look only at APPENDs. For other writes the same
  faults are reported as `Linearizable`.
- The load is light, so backlogs are small. Large ones are left to the `leader-backlog` and `leader-twice` experiments.
- The simulator never draws seven regions, which is why seed 34 was added.
