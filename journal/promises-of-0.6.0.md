# The promises of 0.6.0, checked from outside

Somebody who wrote none of the code listed what 0.6.0 promises after its first round of fixes. They then
recorded what clients sent and got while nodes failed under load, and judged that record.
[promises-list](promises-list.md) has the older promises and their numbers.

**No run lost or doubled a write, gave a stale or torn read, or left replicas unlike.** One run failed on
a wrong kind of error, which 0.5.0 gives too and which is now fixed. One regression is open, in which a
full node does not get its room back.

## What is promised

The brief's five promises stand unchanged in PROMISES.md. An acknowledged write survives, reads are
linearizable, replicas agree, a retry takes effect at most once, and nothing is answered wrongly without a
majority. No entry of 0.5.0's page has gone. These are new or stronger:

| Promise | Checked here by |
|---|---|
| A command with an untagged key keeps its place on its connection. | The reproducer of an unlock that overtakes a gift: 0 of 30 |
| After `READONLY ms`, a read sees its connection's own writes that it must stay behind. | Its reproducer: 0 of 20 |
| A change of functions takes effect at one instant. | One reproducer. The record's checker judges only the older promise. |
| No command overtakes a waiter, and no pop answers nil beside its element. | The record's checker. A known issue is an exception. |
| With our clients or `SENT`, a deadline counts from the send. | Not checked |
| A user who must send tokens changes nothing without one. | Not checked |
| Three nodes in one region keep three copies, and `status` says what the data survives. | Each of three nodes lost its disk in turn, and all 90 keys were read each time. |
| A move from Redis reports what cannot be held. | The reproducer of expiring fields, against Redis 8.8 |
| A lone node answers no read before its first write. A revocation holds among removed nodes. | Not checked |
| A stuck log, slow names, a dead address, pipes, few open files, `OPTIONS` and S3's refusals stop nothing. | Their reproducers |

## What is weaker than in 0.5.0

| Promise | What has changed | Where it is said |
|---|---|---|
| A majority that keeps working never waits. | A machine that is frozen for over a second now restarts its node. With three regions, beside one that has just failed, writes stop until that is back or the operator acts. 0.5.0 served. | Changelog, assumptions, known issues |
| A minority's fault stops no service, and a bulk load is slowed and not refused. | With untagged keys, a stopped shard holds a connection up for 5 s, and some loads that took a second are refused. `CLIENT ORDER TAG` brings the old behaviour back. | Changelog, known issues |
| A region that reaches a majority serves. | With several nodes in a region and many cut links, a node may answer `TRYAGAIN`. PROMISES.md covers only one region's links, as before. | Changelog |
| Promises hold in a mixed cluster. | Now only those of 0.5.0 do, until finalizing. The new ones begin then. | PROMISES.md |
| Limits. | An open-file limit allows fewer connections. The Rust client opens 34 to a node, where it opened 17. | The first is in the changelog. |

Frozen machines, a majority of old disks, repeats without a token and late sends were known issues, and are
now assumptions with their arguments. They are no more likely than before. The assumption about reverts has
become easier to meet.

We compared the old and new pages on Redis's differences, clients, backups, maintenance, security and
failures, and read the other pages for users against the list. The shorter manual had dropped twelve promises,
which are now back. We tried the first three, and took the rest from 0.5.0's text.

- An unknown command is named in a script too, `redis-benchmark` runs its default tests, and a dead node
  leaves `CLUSTER NODES` within a second.
- `INFO` waits at most 2 s for its count, and a newcomer gets in past those who have not logged in.
- `backup --follow` and a restore ride out elections and restarts, and Ctrl-C finishes a closed tag.
- A refused finalizing changes nothing, and `shard move` returns once the former node is not needed.
- An empty node needs no live address, and a node gives up a copy before it uses half of its reserve.

The manual also no longer says which releases the packages work with. It said 0.4.0 and later.

## The runs

Each ran once, on 10 January 2027, at load averages of 26 to 134 on 32 cores. So they say little about the
promised times. Build A had the first form of the replicated waiters, and B had none but later fixes of order.
C had their second form and the fix below, and D is 8e064c05. Two fixes of waiters came after it.

| Check | Build | Seed | Regions x nodes | Requests | Faults | Result |
|---|---|---|---|---|---|---|
| The outside promise checker, all 36 episodes | A | 590101 | 5 x 2 | 836,779 | 118 | **Failed** on three replies: finding 1 |
| The same, 20 episodes | B | 590103 | 5 x 1 | 525,393 | 77 | Passed |
| The same, 9 episodes, with both that had failed | C | 590104 | 5 x 2 | 188,233 | 41 | Passed |
| The same, 14 episodes | D | 590106 | 5 x 1 | 336,954 | 63 | Passed |
| The same, all 36 episodes | D | 590777 | 3 x 2 and 5 x 1 | 804,176 | 117 | Passed |
| The same, all 36 episodes | 85ce0b43 | 591313 | 5 x 2 | 926,189 | 120 | Passed |
| The outside record's checker | A | 590102 | 3 x 1 | 20,006 | 15 | Passed |
| The same | C | 590105 | 3 x 2 | 24,345 | 19 | Passed |
| The same, with `local_reads` | D | 590107 | 3 x 1 | 12,417 | 13 | Passed |
| The 164 reproducers of 0.4.0's bugs | A | | | | | 159 passed, four are known, and one is finding 2. |
| 21 reproducers of 0.5.0's faults | A | | | | | 19 passed, one is finding 3, and one needs RedisShake and did not run. |

The reproducer of a region with one copy passes only because `status` now warns, so we ran `onetrip init`
itself for the row above. These runs had no overload and no lost packets, which are still to be checked. Nor
did the two checkers cover power loss, TLS, upgrades, backups or the packages.

## The findings

1. **A plain block got `EXECABORT` for a passing fault.** A node with no lease refuses to queue a script that
   it has not stored, with `TRYAGAIN`. `EXEC` passed that on only under a token. Nothing was applied, but a
   caller that repeats only `TRYAGAIN` gave up. The checker counted it against P5, P7 and P13. 0.5.0 gives
   the same replies. `EXEC` now answers `TRYAGAIN` with or without a token, and
   `a_plain_block_whose_new_script_finds_no_majority_is_told_to_try_again` fails without that. The person who
   checked wrote this fix, which is one condition.
2. **A full node got no room from shards that had left.** This is a regression, and is open as
   [O6001](bugs/O6001-full-store-cannot-reclaim-a-shard.md). We first suspected the new bound on open
   files, which was wrong.
3. **A batch of 10,000 reads of 20 kB got only 2,448 to 4,448 replies in four sends of five,** at a load
   average of about 130. On a calmer machine all came, in 4.5 s with untagged keys and 2.0 s with tags. With a
   third of a core or less, the deadline passed and the rest got `TRYAGAIN`, in 12 sends of 12 with untagged keys
   and 1 of 6 with tags. No connection was closed in those. 0.5.0 closes it in every send, so this is no
   regression. It is now part of a known issue.
4. **A divided pipeline ends, but takes 55 to 59 s** through the Python package, where plain redis-py takes 2 to
   3 s. Its reproducer passes, with little to spare before the package gives up.

## The upgrade from 0.5.0

`onetrip-lab experiment upgrade` ran five times with the released program. The first run was before the new
order of keys, and passed.

| Run | Result |
|---|---|
| 2 | It failed, since its new clients wanted untagged keys in order while the cluster still behaved as 0.5.0. They now play only in a last round, after the finalizing, and the run fails if that round cannot have them. Until then only tagged keys are judged, as for 0.5.0. |
| 3 | No reply was wrong, but the steps outlasted the load. |
| 4 | No reply was wrong and every write was answered, but about 13,000 sends were refused or left in doubt, nearly all as overload. Builds had taken the load average to 83. We kept no timeline, so want of cores is a guess. |
| 5 | It passed on 85ce0b43, with 1,046,006 requests. It had priority over the builds, on twelve cores. |

## Soaks

The test of waiters at the finalizing ran 150 times, 30 at once. The tests of users' settings and of a pop across the
finalizing ran 150 times too. Most other new tests ran only 20 to 25 times, and the whole suite was not soaked.

## After credits, QUIC, one kind of thread and the new store

Two testers who wrote none of it recorded 13 million writes under overload and faults, and upgrades with the way back. None
was lost, doubled, late or out of order. They found five faults that are now fixed: two ways to overtake a waiter, refused
loads under `ONCE`, a stop of 15 s when UDP failed, and blob files that a crash left for ever. The second waiter fix is the
tester's own patch, so nobody independent has checked it.

| Check | Commit | Result |
|---|---|---|
| The outside checker, seed 600211 | abf33280 | It passed, with 888,632 requests and 118 faults. |
| The same, seed 600977 | 04613474, the last change to the product | It passed, with 845,626 requests and 116 faults. |
| The upgrade from 0.5.0, with the way back | 04613474 | Every one of 1,046,296 replies was right. |
| Every test, once, on a crowded machine | abf33280 | All 1,856 passed. |
| `./test` on a clean clone | abf33280 | It failed twice: no story caught the break `RefillIgnoresWrites`, and a test of QUIC asked for a share before its first period had ended. |
| The same | 04613474 | The break was caught. The test of QUIC failed again, since it was mended only afterwards. It then passed 150 runs of 150, where it had failed 7 of 12. |

The restore tests' `leave_closed` missed its moment in 2 runs of 6, since a tag is now closed more briefly. It now starts
the restore again, and passed 14 of 14. No second reader has checked those two changes of tests.

These are open:

- `the_excess_is_refused_in_its_place_among_the_replies_and_changes_nothing` failed once in about 60 runs. Its message was not kept.
- `pipelined_long_reads_stay_within_the_memory` takes about ten minutes, since untagged reads of 1 MB are now served, at about 16 a second.
- Seed 7100140 with `--forgetful` did not settle on abf33280: one node had not committed the whole log. It has not been traced.
- On a crowded machine, the fault check's last pipeline of untagged reads got `TRYAGAIN` in 3 runs of 8.
- A node that restarts behind a cut link is not let back in to the shards whose leaders it cannot reach. 0.5.0 does the same.
- Beside 300 connections with costly scripts, their answers came up to 30 s late, where 0.5.0 kept within 11 s.
- The fix for 204 elections under a bulk load on 175 nodes has not been tried at that size.
