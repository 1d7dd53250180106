# Checking the promises from outside

An outside checker, which shares no code with the project, starts a lab in which each node is a
process. It records what nearly 300 clients send and get while nodes fail, and judges the record
against [the list of promises](promises-list.md). Somebody who wrote none of the fixes made these
runs. The failed ones are here too.

All ran on 32 cores that were shared with other work, the first of them on 2 January 2027 at load
averages of 50 to 235. They say much about answers, and little about time limits. The newest runs
here are [those of 0.2.0](#release-020-on-a208580). Those of 0.3.0 have [their own
entry](promises-of-0.3.0.md).

## Faults under load

| Commit | Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|---|
| 357925b | 48210 | 5 x 1 | All 35 but `stop-in-turn` | 113 | 685,349 | 27,000 | **Failed:** findings 1 and 2 |
| 357925b | 48218 | 3 x 3 | 17, in 180 s | 40 | 323,135 | 6,817 | Passed |
| 357925b | 48225 | 5 x 1 | `stop-in-turn` | 6 | 22,079 | 1,680 | **Failed:** P14 and nothing else (finding 3) |
| cd4b892 | 48226 | 7 x 1 | 14, in 200 s | 39 | 180,945 | 11,576 | Passed |
| cd4b892 | 48229 | 5 x 2 | 28, in 420 s | 69 | 359,117 | 21,745 | Passed, but **it excused a breach of P14** (finding 3) |

The three runs that were bounded in time left out `stop-in-turn` and the four episodes that get a
cluster of their own. This program does not judge P20 to P23, P25, P27 to P30, or P32.

## Operations

These judge P20 to P23. All but the last ran on 357925b, and all passed.

| Program | Seed | Regions | What it saw |
|---|---|---|---|
| `check` | 48221 | 3, of 2 nodes at first | 6,744 tracked writes, 2,388 mixed requests, 45,975 changes, 32 faults, 5 changes of members and 11 backups. This seed sends no `FLUSHDB`. |
| `check-extremes` | 48222 | 3, for the restore | A backup of 35 MiB at the size limits, restored through 6 kills |
| `check-retention` | 48223 | 3 | 10,295 changes, 49 faults and 4 changes of members |
| `check-changes` | 48224 | 1 | 1,338 comparisons over 12,144 requests |
| `check`, on cd4b892 | 48228 | 5 | 4,374 tracked writes, 2,202 mixed requests, 32,246 changes, 29 faults, 6 changes of members, 12 backups and 7 flushes |

## Large writes

To study finding 2, we changed a copy of the checker so that most commands are an `MSET` of 2 MiB.
Each run had seed 48231, five regions of one node, 25 s of load and no episode. The later ones were
made to watch finding 4, and not to get a pass.

| Commit | Checker | Requests | Verdict |
|---|---|---|---|
| cd4b892 | As it is | 4,427 | **Failed:** finding 2 three times, and P14 with 22 records left |
| cd4b892 | Corrected | 4,440 | **Failed:** P14, with 9 records left |
| cd4b892 | Corrected | 4,378 | Passed |
| cd4b892 | Corrected | 4,445 | **Failed:** P14, with 27 records left |
| b542b10 | Corrected | 4,450 | Passed |

## Findings

1. `roll-back-a-moment` broke P1 and P7, with 313 findings of lost writes. It broke P2 five times
   and P4 six times as well: a repeat under `ONCE` got another reply than its first send had. This
   is O2, whose fix these commits did not have.
2. `flicker-owners` was blamed for P2, P6 and P10 because of one `EXECABORT`. The answer was right,
   and the checker was wrong ([T130](bugs/T130-checker-mistakes-a-block-over-the-limit.md)).
3. Four regions that restart without the fifth do not serve
   ([O5](bugs/O5-four-regions-wait-for-the-fifth.md)). This breaks P14 in `stop-in-turn`, as
   expected, **and in `kill-all` too**, which held at b542b10. With seed 48229 a probe waited for
   all 12.3 s that the fifth region was down, and the checker put that down to the crowded machine.
   It was no matter of load. With seed 48210 none of 1,744 sends succeeded in the same situation,
   and the log named the missing node, but the wait was just too short to be judged. On a quiet
   machine `kill-all` will fail whenever it keeps a region down for more than about 10 s, and so
   will `stall-then-kill-all`, which ends in the same way.
4. After large writes, a follower catches up so slowly that its witness is not empty 20 s later
   ([H131](bugs/H131-follower-catches-up-slowly-after-large-writes.md)). This breaks P14.

## The first batch of fixes, on 8757dde

Another outsider made these runs on the same day, at load averages of about 10 to 110. The exception
is the first, which a developer made on the code of d7e3e7c, before the fix of D191.

| Commit | Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|---|
| d7e3e7c | 7301 | 5 x 1 | All but `stop-in-turn` | Not noted | 710,034 | Not noted | Every judged promise held |
| 8757dde | 73051 | 5 x 2, and 5 x 1 for the separate clusters | All 35 but `stop-in-turn` | 111 | 845,292 | 22,814 | Passed, but **it excused a breach of P14** |
| 8757dde | 73052 | 3 x 3 | `stop-in-turn` | 4 | 13,542 | 1,257 | Passed, but all three regions came back |
| 8757dde | 73057 | 5 x 1 | `stop-in-turn` | 6 | 30,029 | 1,614 | **Failed:** P14 and nothing else |

Both breaches are finding 3 (O5). With seed 73051, a probe in `kill-all` waited for all 12.8 s that
the fifth region was down, and the checker again put that down to load. With seed 73057 the wait was
21.4 s, and the logs named the missing node. That run was added, with five regions asked for,
because seed 73052 kept no region down. Findings 1, 2 and 4 did not come back, but the run with
large writes was not repeated.

The programs for operations all passed on 8757dde.

| Program | Seed | What it saw |
|---|---|---|
| `check` | 73053 | Five regions, 3,416 tracked writes, 1,241 mixed requests, 34,230 changes, 29 faults, 1 change of members, 6 flushes and 7 backups. One more backup failed, and left no file. |
| `check-extremes` | 73054 | A backup of 35 MiB at the size limits, restored through kills |
| `check-retention` | 73055 | 12,203 changes, 51 faults and 12 changes of members |
| `check-changes` | 73056 | 958 comparisons over 8,273 requests |

Nineteen cases of the reproducers ran once each on 8757dde. Seventeen said that their bug is gone:
the late first send, old and recent copies of disks (six cases), the moved shard, the power cut in a
purge (which found no moment at which to cut), the cut manifest (two), wrong dates (two), restores
(two), and a bootstrap beside a live cluster (two). **Two gave no verdict.**

- The power cut in a rotation (D3) found the node's port closed 1.5 s after the last start. Its log
  did not call the disk damaged, but was not kept, so we do not know the cause. A copy that would
  wait for the port and print the log did not have to wait, and lost none of 500 keys in four cuts.
- The growth of `.rewrite` files (H12) did not write its 2,000 MB within its 150 s. The files took
  15, 13, 11 and 8 MB up to 1,600 MB, where 32 are allowed. We do not know whether writes have
  become slower. Two runs that were to compare this with b542b10 are void, since by our mistake they
  shared a folder.

## The two reproducers that gave no verdict

A developer ran both again on 8757dde, on a crowded machine. That of H12 finished, and left 6 MB of
copies. A run of b542b10 beside it stopped with "writes are too slow", so that message is no sign of
a new slowdown.

That of D3 failed to connect twice more. The kept log had seven starts where nine were asked for,
and no error. `onetrip-lab fault start` does nothing while the lab has yet to notice that a node has
just died, and its code for that is as at b542b10. With a pause of a second before that start, three
runs of three lost none of 500 keys. The lab's race was fixed later
([T250](bugs/T250-lab-does-not-start-a-node-that-is-dying.md)).

## The second batch of fixes

A third outsider made these runs on a8cc957 on the same day, at load averages of 110 to 270. **None
lost a write or gave a wrong answer.** Three failed on time limits.

The runs marked as starved shared one scheduling group by our mistake. The kernel divides cores
among such groups, so for eight minutes four clusters had about five cores, where each needs five. The
two long runs shared theirs to the end. The other runs had a group for each cluster.

| Seed | Regions x nodes | Episodes | Starved | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|---|
| 91204 | 5 x 2 | All 35 but `stop-in-turn` | Yes | 112 | 724,053 | 63,288 | **Failed:** P14, and 8 waits were excused |
| 91208 | 3 x 3 | The same | Yes | 115 | 605,393 | 57,725 | Passed, but 8 waits were excused |
| 91211 | 5 x 1 | The three with old disks | Yes | 34 | 126,039 | 21,789 | **Failed:** two waits, counted under P7 |
| 91214 | 5 x 1 | The same | Yes | 34 | 131,364 | 22,229 | **Failed:** two waits, counted under P7, and one was excused |
| 91212 | 5 x 1 | The same | No | 35 | 135,459 | 6,887 | Passed |
| 91213 | 5 x 1 | The same | No | 35 | 137,141 | 7,000 | Passed |
| 91215 | 5 x 1 | The same | No | 35 | 127,958 | 7,887 | Passed |
| 91216 | 5 x 1 | `outlast-tokens` | No | 3 | 60,004 | 2,978 | Passed |
| 91227 | 5 x 1 | 34 turns of the 31 that share a cluster | No | 88 | 496,092 | 20,133 | Passed, and nothing was excused |

The last was added to judge time limits without starvation, and takes no failure away. The separate
clusters of the first two runs were 5 x 1. A first start of seed 91212 was stopped before it had a
cluster, to give it its own group. `stop-in-turn` was not run.

| Program | Seed | What it saw, and all passed |
|---|---|---|
| `check` | 91218 | Five regions, 1,498 tracked writes, 264 mixed requests, 5,880 changes, 16 faults, 2 changes of members, 4 flushes and 5 backups. Two more backups failed. |
| `check-extremes` | 91219 | A backup of 37 MiB at the size limits, restored through 6 kills |
| `check-retention` | 91220 | 5,939 changes, 42 faults and 7 changes of members |
| `check-changes` | 91221 | 338 comparisons over 2,895 requests |

These four were starved too, and so did less work than before.

### What the waits were

- **Seed 91204, `stall-then-kill-all`:** shard 0 took no write through one node for 27.6 s. It had
  three elections meanwhile, since its leaders stalled for lack of cores.
- **Seed 91211, `roll-back-two-beside-hung-disks`:** the cluster was not whole after 90 s, and shard
  5 took no write for 21.9 s. Both old disks were noticed at once. Every node then stalled again and
  again, and leaders lost office as soon as they had replayed.
- **Seed 91214:** after `roll-back-two-at-once` both old disks were refilled within 16 s, but nodes
  stayed slow or stalled for the 90 s, which `status --wait` does not accept. After
  `roll-back-two-beside-hung-disks` shard 0 waited 20.3 s. Its leader stalled in its replay, and
  took 6 s over the next.
- **Ten excused waits of P14 and P15.** One is [O5](bugs/O5-four-regions-wait-for-the-fifth.md): in
  `kill-all` with seed 91204, four regions waited 12.6 s for the fifth. During each of the others,
  the logs show stalled nodes and elections.
- **Six excused waits of P18, with seed 91208,** are the checker's doing. It held those nodes
  stopped for 6.4 s to copy their disks, just as the requests' 10 s ran out.
- **One excused wait of P18, with seed 91204,** is not explained by load
  ([H301](bugs/H301-read-answered-after-sixteen-seconds.md)).

The record also showed that many reads across shards time out, even with no fault, which the checker
does not judge ([H300](bugs/H300-reads-across-shards-time-out-with-no-fault.md)).

### Runs that were made to study these

| Commit | Seed | What ran | Verdict |
|---|---|---|---|
| f25aecf | 91211 | `roll-back-two-beside-hung-disks`, sharing four cores with the next | Passed. The episode ended 17 s after the last start. |
| a8cc957 | 91211 | The same | Passed. It ended after 30 s. |
| b542b10 | 91233 | 30 s with no episode | **Failed:** P10 and P12, as is known of that commit |
| f25aecf | 91233 | The same | Passed |
| a8cc957 | 91233 | The same | Passed |
| a8cc957 | 91233 | The same, with the probes and two clients | Passed |

One pair of runs cannot tell whether a8cc957 recovers more slowly than f25aecf when it is short of
cores.

## The second batch again, on de59a19

A fourth outsider made these runs on the same day, at load averages of about 25 to 330, with a
scheduling group for each cluster. **None lost a write or gave a wrong answer, and none showed a new
bug.** No failed run was repeated.

| Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|
| 64203 | 5 x 1 | All 35 but `stop-in-turn` | 113 | 762,896 | 21,122 | Passed, but **it excused a breach of P14** |
| 64207 | 7 x 1 | The same | 112 | 733,982 | 22,413 | Passed |
| 64211 | 5 x 1 | The three with old disks | 35 | 137,969 | 7,194 | Passed |
| 64212 | 5 x 1 | The same | 35 | 141,787 | 6,409 | Passed |
| 64213 | 5 x 1 | The same | 35 | 119,867 | 6,422 | Passed |
| 64214 | 5 x 1 | The same | 35 | 107,625 | 8,224 | Passed |
| 64216 | 5 x 1 | The same | 35 | 109,198 | 7,829 | Passed |
| 64215 | 5 x 1 | `stop-in-turn` | 6 | 24,417 | 1,583 | **Failed:** P14 and nothing else |

Both breaches are [O5](bugs/O5-four-regions-wait-for-the-fifth.md), and in both the logs named the
missing node. With seed 64215 four regions waited 21.8 s for the fifth. With seed 64203 they waited
11.0 s in `stall-then-kill-all`, which the checker put down to load, wrongly. No other wait was
excused. With seed 64207, `kill-all` and `stall-then-kill-all` started all seven regions again, so
that run says nothing about O5.

| Program | Seed | What it saw, and all passed |
|---|---|---|
| `check` | 64218 | Five regions, 3,983 tracked writes, 1,908 mixed requests, 38,595 changes, 39 faults, 6 changes of members, 8 flushes and 7 backups. Three more backups failed, and left no file. |
| `check` | 64223 | Five regions, 4,476 tracked writes, 2,056 mixed requests, 44,619 changes, 29 faults, 11 changes of members and 10 backups. One more backup failed, and left no file. |
| `check-extremes` | 64231 | A backup of 35 MiB at the size limits, restored through 5 kills |
| `check-retention` | 64232 | 11,667 changes, 45 faults and 9 changes of members |
| `check-changes` | 64233 | 1,216 comparisons over 10,609 requests |

Seed 64218 ended with an empty store, so its comparison of the feed with the store proves little.
Seed 64223, which sends no `FLUSHDB`, was added for that reason, and ended with 661 keys.

Of the reproducers for lost data and old disks, 26 cases ran, and each said that its bug is gone.
That of D4 found no moment at which to cut the power. A port of D6's found the damage noticed in
three tries, and missed its moment in four. Of the 12 reproducers that speak to the peer port, ported
to wire version 12, 6 finished, and said the same. Time ran out for the others, and we stopped those
under way. The Rust reproducers, those of D22 and O5, and those of the other kinds of bug were not run.

## The third batch of fixes, on ad849f5

A fifth outsider made these runs on the same day, at load averages of 65 to 435, with a scheduling
group for each cluster. **None lost a write or gave a wrong answer.** One failed on time limits,
and showed an old bug in stopping. No failed run was repeated.

| Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|
| 55302 | 5 x 3, leaders apart | 11 of the 35 asked for | 30 | 453,696 | 66,810 | **Failed:** P14 three times and P7 once, all of them waits. **It excused breaches of P14 and P17**, and five more waits. |
| 55307 | 3 x 2, leaders apart, and 5 x 1 for the separate clusters | All 35 but `stop-in-turn` | 113 | 605,691 | 34,741 | Passed, but one wait was excused |
| 55308 | 5 x 3, leaders apart | 18, with `--load 0.2` | 54 | 183,665 | 16,701 | Passed, but three waits were excused |
| 55314 | 5 x 3, leaders apart | 7, with `--load 0.2` | 13 | 58,956 | 1,974 | Passed |
| 55312 | 5 x 1 | `outlast-tokens` | 3 | 58,963 | 2,712 | Passed |
| 55311 | 5 x 1 | `stop-in-turn` | 6 | 18,546 | 1,730 | **Failed:** P14 and nothing else |

With seed 55302, fifteen nodes got between one and two cores together, and some 60 of their threads
were waiting for one. The checker gave up on the shared cluster after 7 of its 31 episodes, and on
`roll-back-a-moment` after one of its six rounds. Seeds 55308 and 55314 were added to play the other
24 episodes on that layout, with fewer clients. They take no failure away, and **no run shows that
five regions of three nodes keep the time limits under the full load.**

| Program | Seed | What it saw, and all passed |
|---|---|---|
| `check` | 55313 | Five regions, 3,719 tracked writes, 1,545 mixed requests, 27,975 changes, 27 faults, 5 changes of members and 6 backups. It sends no `FLUSHDB`, and ended with 523 keys. |
| `check` | 55320 | Three regions of three nodes, 5,971 tracked writes, 2,728 mixed requests, 51,254 changes, 31 faults, 13 changes of members, 7 flushes and 11 backups. It ended with an empty store. |
| `check-extremes` | 55331 | A backup of 36 MiB at the size limits, restored through 3 kills |
| `check-retention` | 55332 | 11,625 changes, 52 faults and 9 changes of members |
| `check-changes` | 55333 | 1,345 comparisons over 11,939 requests |

### A node that stops drops its slow commands

This is [H725](bugs/H725-a-stopping-node-drops-its-slow-commands.md).

In `rolling-restart` with seed 55302, five nodes that got SIGTERM closed the connections of at least
24 commands that were under way. That breaks P17, and the checker put it down to load. Load only made
the commands slow. After its handoff a gateway waits 2 s for its commands (`DRAIN_TIMEOUT`), though a
request may take 10 s.

It shows with a single client. We hung two disks of three for 5 s, and sent an `INCR` to the third
node. It was answered after 5.1 s. When that node got SIGTERM meanwhile, the connection closed after
3.2 s with no reply, and the write was applied. The programs of b542b10 do the same. No answer is
wrong, since a lost connection leaves a write in doubt.

### What the waits were

- **[O5](bugs/O5-four-regions-wait-for-the-fifth.md), twice.** With seed 55311 four regions waited
  21.8 s for the fifth. With seed 55302 they waited 11.6 s in `stall-then-kill-all`, which the
  checker put down to load, wrongly. Both times the logs named the missing nodes.
- **Seed 55302, P14:** shard 0 took no write through one node for 25.1 s after `pause-leader`, and
  for 20.7 s after `term-then-kill`. It had five elections and three, since its leaders stalled for
  lack of cores. The cluster was not whole 90 s after a restart in `rolling-restart`, with 28 stalls
  and 28 elections in that time.
- **Seed 55302, P7:** the cluster was not whole 90 s after `roll-back-a-moment`, with 23 stalls and
  24 elections. The closing reads found every acknowledged write.
- **Eight other excused waits of P14 and P15:** four with seed 55302, three with 55308 and one with
  55307. In six, the leader of the shard that waited had stalled. In `wipe` with seed 55308, a replay
  took 4 s, and gateways refused the shard's writes as overloaded. In `whole-then-minority` with seed
  55302, 232 probes were slow or refused while nodes stalled ten times. Where a note covered many
  requests, we traced the one that it quotes.
- **One excused wait of P18, with seed 55302,** is not fully explained. A block that writes 1 MiB got
  `TRYAGAIN` after 15.05 s. Its gateway was stalled for 3.5 s of that time, and other timeouts there
  took up to 12.9 s. The record does not show when the node had read the whole request.

## The third batch again, on 4fa6789

A sixth outsider made these runs on the same day, at load averages of 12 to 112, with a scheduling
group for each cluster. **None lost a write or gave a wrong answer, none showed a new bug, and the
checker excused no wait.** No failed run was repeated.

| Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|
| 77406 | 5 x 1, leaders apart but in the separate clusters | All 35 but `stop-in-turn` | 112 | 682,898 | 20,897 | Passed |
| 77407 | 7 x 1 | The same | 115 | 777,281 | 19,709 | Passed |
| 77411 | 3 x 2, leaders apart, and 5 x 1 for the separate clusters | The same | 112 | 855,476 | 21,537 | Passed |
| 77415 | 5 x 1 | `stop-in-turn` | 6 | 30,390 | 1,562 | **Failed:** P14 and nothing else |

The breach is [O5](bugs/O5-four-regions-wait-for-the-fifth.md): four regions waited 21.1 s for the
fifth, and their logs named it. Two of the runs that passed met O5 too. With seed 77406 no probe was
acknowledged for 7.6 s in `kill-all` and 6.7 s in `stall-then-kill-all`, nor with seed 77407 for
7.8 s in `kill-all`. Each time the logs named the missing node, and writes resumed within 2 s of its
start. That came before the 10 s that the checker allows, so **those passes do not show that a
majority restarts alone.** No run had five regions of several nodes.

| Program | Seed | What it saw, and all passed |
|---|---|---|
| `check` | 77403 | Five regions, 4,157 tracked writes, 1,701 mixed requests, 35,434 changes, 27 faults, 6 changes of members, 6 flushes and 10 backups. It ended with an empty store. |
| `check` | 77408 | Five regions, 4,869 tracked writes, 1,944 mixed requests, 27,657 changes, 35 faults, 10 changes of members and 13 backups. It sends no `FLUSHDB`, and ended with 735 keys. |
| `check` | 77410 | Three regions of three nodes, 5,921 tracked writes, 2,622 mixed requests, 49,995 changes, 28 faults, 5 changes of members and 7 backups. It sends no `FLUSHDB`, and ended with 921 keys. |
| `check-extremes` | 77431 | A backup of 35 MiB at the size limits, restored through 2 kills |
| `check-retention` | 77432 | 11,308 changes, 50 faults and 5 changes of members |
| `check-changes` | 77433 | 1,408 comparisons over 12,353 requests |

### The reproducers for lost data and old disks

| Bugs | Cases | Verdict |
|---|---|---|
| D1, D2, D3, D5, D8, D9, D10, D15 to D21, D23, O1 to O4 | 27 | Gone. The restore of D17 took 98 s. |
| D4 | 1 | Gone by its own account, but it found no moment at which to cut the power |
| D6 | 1 | **No verdict.** The damage was noticed in one try, and five missed their moment. |
| D6, ported | 1 | The damage was noticed in two tries, and ten missed their moment. |
| O5 | 1 | **Still there,** as is known |

Those of D18 and D19 do not try what the README lists as still open under those ids. The Rust
reproducers, that of D22, and those of the other kinds of bug were not run.

### The test of runaway scripts

We compared `runaway_scripts_fail_nobody_else_and_unseat_no_leader` at 58a865a with the test at
04b04c3, by reading only ([H653](bugs/H653-three-tests-asserted-a-fast-machine.md)). **It is as
strict, apart from real starvation.** The workload, the layout and the timeouts are the same. With
no election it demands all that the old test did. An election fails it unless a thread that carries
heartbeats waited 250 ms for a core and hardly ran, and no such thread was held. Even then only
`UNKNOWN` and `TRYAGAIN` are excused, and never a wrong count.

The excuse is not tied to the election: one starved thread of any node, at any moment, excuses all
of them. So a starved machine can hide a break, as H653 records. The twin that goes by processor
time has no excuse.

It can still fail falsely, but only where the old test would have failed too:

- Several threads on a heartbeat's way each wait for less than 250 ms, and together for the timeout.
- A disk stalls, or the whole machine is paused. Neither counts as a wait for a core.
- Starvation makes a request time out, but causes no election.
- The kernel has no `schedstat`, so that nothing is excused.

Threads that start during the test are not watched. Its workload should start no shard thread, since
that takes two busy workers.

## Five regions of three nodes, on b551501

A seventh outsider made these runs on the same day, at load averages of up to 330. **None lost a
write or gave a wrong answer, and none failed, but the checker excused nine waits.** `stop-in-turn`
was not run. The kernel gave one share of the cores to each cluster, or where the table says so, to
each node.

| Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|
| 88602 | 5 x 3, leaders apart but in the separate clusters | All 35 but `stop-in-turn` | 110 | 745,659 | 57,213 | Passed, but four waits were excused |
| 88656 | The same, with a share for each node | The same | 114 | 872,471 | 27,639 | Passed, and nothing was excused |
| 88607 | 7 x 1 | The same | 113 | 656,843 | 45,005 | Passed, but **it excused two breaches of P14**, and two more waits |
| 88622 | 3 x 3, and 5 x 1 for the separate clusters | The same | 118 | 708,386 | 33,132 | Passed, but one wait was excused |
| 88611 | 5 x 1 | The three with old disks | 35 | 114,278 | 6,597 | Passed |
| 88612 | 5 x 1 | The same | 35 | 116,977 | 6,705 | Passed |
| 88613 | 5 x 1 | The same | 35 | 109,811 | 8,421 | Passed |
| 88614 | 5 x 1 | The same | 35 | 113,007 | 8,248 | Passed |
| 88615 | 5 x 1 | The same | 35 | 113,329 | 6,715 | Passed |
| 88616 | 5 x 1 | `outlast-tokens` | 3 | 89,048 | 1,982 | Passed |

With seed 88602 the nodes and the checker got 2.6 cores on average, while 42 of their threads waited
for one. Seed 88656 was added to judge the time limits without that. Its nodes mostly got 4 to 6
cores, at load averages of 40 to 110. **So five regions of three nodes kept the checker's time limits
under the full load,** which points to starvation as the cause of the failure with seed 55302. That
run kept a region down for only 4 s and 9 s after the others' restart, too short to judge O5.

### What the waits were

- **[O5](bugs/O5-four-regions-wait-for-the-fifth.md), twice, with seed 88607.** Six regions took no
  write for all the 11.6 s and 11.3 s that the seventh was down. The checker put that down to load,
  but it is the known pattern.
- **Seed 88602, P14:** shard 2 took no write through one node for 15.5 s. It had three elections,
  since two new leaders stalled and stepped down. The cluster had 1.3 cores just then.
- **Seed 88602, P17, three times:** a region's nodes took 10.2 s to end. They logged their stop after
  8.2 to 9.1 s.
- **Two waits of P14 with seed 88607, and one with 88622,** of 6 to 11 s, were not traced, since the
  logs were not kept. Each cluster had about one core just then.

### What the checker does not judge

- **A node that stops still drops its slowest commands**
  ([H725](bugs/H725-a-stopping-node-drops-its-slow-commands.md)). With seed 88602, six reads across
  shards that were sent before a SIGTERM lost their connections when its 8 s ran out. P17 says that
  they finish. With seed 88656 a node that was stopped during a stall of the log dropped commands
  that it had taken after the signal. Such commands have since been given an answer
  ([H795](bugs/H795-commands-that-outlast-a-stop-get-no-answer.md)).
- **A stop under load often takes the whole 8 s.** All 12 did with seed 88602, and 4 of 12 with seed
  88656. Some nodes owed no reply for the last 5 s. We infer that they waited for contended trades
  whose clients had hung up.
- **Reads across shards time out on keys that are never traded**
  ([H300](bugs/H300-reads-across-shards-time-out-with-no-fault.md)), if nodes are starved or fail.
  With seed 88602, 5,650 of 15,687 such reads took over 9 s, and with seed 88656, 1,071 of 13,243.

Four short runs with few workloads were made to study these, and all passed.

| Seed | What ran | What it saw |
|---|---|---|
| 88632 | 5 x 1, `rolling-restart`, with `player`, `fast` and `hot` | Stops took 1.0 to 2.4 s. |
| 88638 | The same, with `wallets` and `strings` | Stops took 3.0 to 3.4 s. |
| 88644 | 5 x 3, 40 s with no episode, with `player`, on about two cores | 199 of 1,280 reads across shards took over 9 s. |
| 88650 | The same, with a share for each node | None of 1,422 did, and the median was 0.6 s. |

## The final programs, 5e7d773

An eighth outsider made these runs that night. Load averages were 11 to 110 during the three long
runs, and reached 1,025 during the reproducers. **None lost a write or gave a wrong answer, and none
showed a new bug.** No failed run was repeated.

| Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|
| 99600 | 5 x 1, leaders apart but in the separate clusters | All 35 but `stop-in-turn` | 115 | 745,477 | 21,356 | Passed, but **it excused a breach of P14** |
| 99607 | 7 x 1 | The same | 115 | 839,171 | 19,652 | Passed |
| 99614 | 3 x 3, and 5 x 1 for the separate clusters | The same | 114 | 970,678 | 18,674 | Passed |
| 99621 | 5 x 1 | `stop-in-turn` | 6 | 30,774 | 1,672 | **Failed:** P14 and nothing else |

Both breaches are [O5](bugs/O5-four-regions-wait-for-the-fifth.md). With seed 99621 four regions
waited 21.2 s for the fifth. With seed 99600, in `kill-all`, they took no write for all the 11.2 s
that it was down. The checker put that down to load, but the log named the missing node, and writes
resumed 1.7 s after its start. The other two long runs started all their nodes together in both
episodes that kill them all, so **they do not show that a majority restarts alone.**

| Program | Seed | What it saw, and all passed |
|---|---|---|
| `check` | 99633 | Five regions, 3,672 tracked writes, 1,459 mixed requests, 26,041 changes, 41 faults, 5 changes of members, 7 flushes and 10 backups. It ended with an empty store. |
| `check` | 99638 | Five regions, 4,881 tracked writes, 2,105 mixed requests, 34,527 changes, 22 faults, 2 changes of members and 12 backups. It sends no `FLUSHDB`, and ended with 701 keys. |
| `check` | 99635 | Three regions of three nodes, 6,783 tracked writes, 2,972 mixed requests, 67,957 changes, 26 faults, 7 changes of members and 7 backups. One more backup failed and left no file, which is allowed; its reason was not recorded. It ended with 1,006 keys. |
| `check-extremes` | 99641 | A backup of 37 MiB at the size limits, restored through 3 kills |
| `check-retention` | 99642 | 13,028 changes, 39 faults and 6 changes of members |
| `check-changes` | 99643 | 1,565 comparisons over 13,864 requests |

### Nodes that are told to stop

**[H795](bugs/H795-commands-that-outlast-a-stop-get-no-answer.md) is gone.** The long runs stopped 24
nodes with SIGTERM, with about 1,700 requests under way. No request that was sent before the signal
lost its connection, and 43 got the new `UNKNOWN`. Another 281 were sent after the signal, and met a
closed connection within 40 ms.

We also sent 296 commands of eleven kinds on 44 connections to one node of three, and then stopped
it. The store contradicted no reply afterwards.

| The other two nodes | Unanswered at b551501 | Unanswered now | The node ended after |
|---|---|---|---|
| Run | Not tried | 0 | 0.6 s |
| Have hung disks | 276 | 0 | 8.1 s |
| Are dead | 280 | 0 | 3.1 s |
| Are paused | Not tried | 0 | 2.7 s |

The last case ran twice, since our program at first forgot to resume the paused nodes before it read
the store. Every command was answered both times.

Nine of the 24 stops took 8 s or more. **The three during a stall of the log took 10.1 s,** since the
handoff gives up after 8 s, and commands then get 2 s more. The guide names only the 8 s, and the
checker does not judge such stops.

### The reproducers

All of [them](reproducers.md) ran once. Of the 90 cases in Python, 88 said that their bug is gone, and
none failed to set its case up. All those in Rust passed.

| Bugs | Verdict |
|---|---|
| O5 | **Still there,** as the README says |
| W12 | **Five of its sixteen differences remain,** the five that are [listed](../docs/redis-differences.md). |
| H7, which failed on b82b88c | Gone. With the mixed `DEL`, other clients waited at most 0.2 s. |
| All others that have a program | Gone. Those of D18 and D19 do not try what the README lists as open. |

### One more run, at f02950e

Only a test and a document had changed, so we ran the same programs ourselves. Seed 99750 had five
regions, all episodes but `stop-in-turn`, 112 faults and 734,352 requests. **It failed P14 in
`kill-all`, and nothing else.** Four regions took no write for the 11.0 s that the fifth was down,
and the log named it. That is [O5](bugs/O5-four-regions-wait-for-the-fifth.md) again, so the checker
fails in this episode whenever a region stays down for over 10 s and it does not blame the load. The
run was not repeated.

## Release 0.2.0, on a208580

These ran on 8 January 2027, side by side and beside a build, at load averages of up to about 90.
Each ran once on this commit, with a new seed if it takes one. We compared the wall clock with the
monotonic one twenty times a second, and it never stepped by over 20 ms. **No write was lost or
doubled, and no answer was wrong. The outside checker failed P14, by the known wait O5.**

| Program | Seed | Regions x nodes | What it saw | Verdict |
|---|---|---|---|---|
| The outside checker | 140824 | 5 x 2, with leaders in us-east and asia; 5 x 1 for the four episodes that get a cluster of their own | All 36 episodes, 115 faults, 818,051 requests in 887,838 sends, and 23,235 left in doubt | **Failed:** P14 in `stop-in-turn`, and nothing else |
| Operations, `check` | 140833 | 5 x 1 at first | 3,905 tracked writes, 1,314 mixed requests, 21,402 changes, 41 faults, 10 changes of members, 9 backups and 1,561 restored tokens. This seed sends no `FLUSHDB`. | Passed |
| The third program | 140841 | 5 x 2, with leaders in us-east, eu and asia | 13 faults and 107,303 requests, [as below](#the-new-promises) | Passed |
| The reproducer of a late save | | 5 x 1 | None of 14 saves in a cut-off region overwrote a later one. Only 2 got `UNKNOWN`, since such a node soon answers `TRYAGAIN`. | Passed |
| The reproducer of a save and an unlock | | 5 x 1 | In none of 400 tries was the lock gone before the save, or before a gift across shards. | Passed |

### The waits

Three episodes restarted four regions without the fifth, and each time the probes got no write
through until it was back. The log named the missing nodes. All three are
[O5](bugs/O5-four-regions-wait-for-the-fifth.md), though the checker counted only one.

| Episode | The fifth region stayed down for | The first write after its start | The checker |
|---|---|---|---|
| `stop-in-turn` | 21.8 s | 1.8 s | Failed P14 |
| `stall-then-kill-all` | 11.5 s | 1.7 s | Made a note, and wrongly put it down to load |
| `kill-all` | 10.1 s | 1.7 s | Said nothing |

### The new promises

The outside checker knows no deadline, no order across a tag's keys and no Redis lists. So we wrote
a third program, which shares no code with the project either. Under its load, one or two regions at
a time are killed, paused or cut off, some after a stall of the log. Its pauses and cuts last for 14
to 18 s, which is longer than `request_timeout_ms`.

| Promise | How | What it saw |
|---|---|---|
| P33, P39 | Each trial sends one write to fresh keys: plain, across shards, or by a script that builds its key, and half of them under `ONCE`. If the outcome is in doubt 10.02 s later, another connection overwrites the keys, reads them or asks `ONCEUSED`. The closing read must agree. | Of 5,138 writes, 895 were in doubt. We overwrote 385, read 367 and asked about 143. Of the last two kinds, 18 had taken effect. None changed afterwards. |
| P34, P38 | A pipeline writes six keys of a tag, by `SET`, scripts that build their key, and blocks and `MSET` across shards. Another connection keeps reading all six. | Of 24,353 such reads of 1,722 pipelines, 10,523 showed only a part. Each was a prefix of what finally took effect. |
| P37 | Three clients each push to a list, move its head to a list of another tag, and pop from that, all under `ONCE`, in three such queues. | All 3,589 elements came out once and in order, 1,449 by a pop and the rest in the closing read. |
| P2, P9 | Several connections of one node pipeline reads and increments of one counter, so that logged reads can pass each other. | None of 37,522 replies went back in time, and no increment was lost. |

It can fail. On 0.1.0, with seed 11 and three faults, it found 301 writes that took effect after
their deadline and 725 reads out of order. The judges of the queue and the counter have had no such
control. A trial run on a build from about d6431e9, with seed 21, 10 faults and 80,823 requests,
also passed.

**Not checked from outside on this commit:** three and seven regions, power loss, `FLUSHDB` (P21),
P25, P27 to P30, P32, P35, P36, and P40 to P46.

### Tests that were changed

We read these changes, and did not run the tests.

| Test | Verdict |
|---|---|
| `test_a_write_that_is_never_answered_ends_as_unknown`, in place of the examples' `Repeats` | **It was weaker.** A package would have passed if it never repeated after `UNKNOWN`, or gave a repeat's age as 0. Commit b89d102 asserts both, so it is now as strict. |
| `a_restore_into_a_new_cluster_keeps_once_ttl_s_and_names_what_else_differs` | As strict. It expects a reworded message. |
| `no_cell_is_restored_from_a_backup_that_has_taken_the_files_place` | As strict. The refusal now comes before any cell can be read, and the test names the error. |
| `a_restore_goes_on_when_a_node_cannot_tell_whether_it_has_shut_the_gates` | As strict about its subject. It gives the same three answers, but to the loading step and no longer to the whole command. |
| `a_restore_from_the_old_configs_brings_back_no_revoked_password` | As strict. It only waits until its node listens. |
| `bad_commands_get_errors_and_change_nothing` | As strict. Its script now trespasses on another tag, since its own is allowed. |

We also tried to break d6431e9 by reasoning, and could not. A logged read that passes others still
follows the key's newest incomplete write. If a later write overtakes it at the leader, the read is
in conflict and waits for that write's commit. Otherwise a replay runs the two in the order of their
numbers. A logged read that has met a conflict hides it from nobody.

## Before 0.5.0

An outside test ran these on 65479cc. No wait was excused, and nothing was passed as known.

| Check | Seed | Result |
|---|---|---|
| Five regions | 920175 | Passed, with 849,119 requests and 119 faults |
| Three regions | 920173 | One finding among 903,413 requests, with 112 faults |
| Seven regions | 920177 | Passed, with 864,390 requests and 119 faults |
| Operations | 920181 | Passed |
| The record's checker | 920182 | Passed |
| The upgrade from 0.4.0, and back | | No wrong reply among 1,694,366 |

The finding was an `EXECABORT` for a block with four values of 1 MiB, which is over the limit of 4 MiB. Both
releases answer so. The checker means to allow that, but adds up the short names of its large values, and
not their sizes.

Of 173 reproducers, 161 passed, and four showed known issues: H2003, W2000, D9 and O280. Seven need 0.3.0,
and pass when ported to 0.4.0. One could not make its flush slow enough.
