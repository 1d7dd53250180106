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
- Seed 7100140 with `--forgetful` did not settle on abf33280: one node had not committed the whole log. It was [a read that ran again for ever](held-requests.md#reads-across-shards), and is fixed.
- On a crowded machine, the fault check's last pipeline of untagged reads got `TRYAGAIN` in 3 runs of 8.
- A node that restarts behind a cut link is not let back in to the shards whose leaders it cannot reach. 0.5.0 does the same. It took links down at several regions, and is fixed: the lead visits a region that reaches the node.
- Beside 300 connections with costly scripts, their answers came up to 30 s late, where 0.5.0 kept within 11 s.
- The fix for 204 elections under a bulk load on 175 nodes has not been tried at that size.

## After the proxy, streams, regions with only gateways, and pulses

Two testers who wrote none of it recorded what clients sent and got under faults.

| Subject | What was run | What was found |
|---|---|---|
| The proxy, streams and the feed | 60 faults, with 77,989 pipelined commands, 18,852 `XADD`s and 2,759 trades | A proxy that was frozen for 5 s ran a command and its library's repeat, 6 times of 6. That is fixed, and a third person checked the fix. The proxy also took twice its memory, which is now within a fifth at the default. Messages [could pass each other](bugs/O6400-messages-pass-each-other-behind-a-proxy.md), which was fixed later. Streams and the feed lost and doubled nothing. |
| Regions with only gateways, moves, balancing, joined reads, pauses and rebuilds | 1.15 million recorded commands, 134 rebuilds with kills, the upgrade from 0.5.0, and 7,900 simulated schedules | No answer was wrong. Two schedules with five or six cut links lost service, which is a known issue. Three of six fault checks missed their promised times at load averages over 260, and their seeds passed on a quieter machine. One rebuild of a mixed cluster ended without a key. Its script repeated writes without a token, and a late `DEL` of a lost connection would explain that, but that run kept no full history. |

An author found and fixed a hang: one long pipeline of untagged keys in fifteen stopped for good. The fix has no test. Seed
7100140 was a real livelock, and is fixed, as is the node that restarts behind a cut link. The test of long reads takes a minute.

A test of the store hung once in its set-up, since a starved compaction had left eight files unmerged. It now waits for that
compaction. No second reader has checked that change, nor the last changes to the proxy's memory.

A library that gives up within a second can double a write behind the proxy. That [cannot be closed](proxy.md#a-librarys-own-retry), and is now among the assumptions.

These are open:

- On a starved machine these tests fail now and then. Each passed when the whole suite ran.

| Test | Failures | Cause |
|---|---|---|
| `the_excess_is_refused_in_its_place…` | 7 of 120 | Probably costly work is let in before its lateness shows. |
| `dozens_of_pipelines_of_reads…` | 2 of 20 | Untagged reads are refused, which is a real fault. |
| `a_pipeline_of_long_reads…` | 1 of 3 | A starved leader is deposed, and its successor cuts logged reads short. |
| `pipelines_of_slow_scripts…` | 1 of 8 | A script passes its 50 ms. |
| `loads_on_shared_keys…` | 6 of 18 | It passes its 10 s. |

- The fault check on `two-gateways` passed two runs of four, and is not in `./test`. One failure was the last pipeline's
  `TRYAGAIN`, and in the other two contended requests across shards waited 6 and 8 s. That seed passed on reserved cores.
- New tests were soaked for 12 to 150 runs each, and most with fewer than 30 copies.

### Two power cuts and an abandoned manifest

`./test` on a clean clone of 494f9f12 failed in one test, `a_power_cut_in_a_round_of_erasure_is_no_damage`, which then failed
10 runs of 14. The fault was in the store. One cut left a manifest half written. A second, during the next start, kept the new
`CURRENT` and lost the manifest that it named. We then went back to the newest older manifest, which was the half-written one,
and the node called its folder damaged. By its code, 0.5.0 can do the same, but erasure begins new manifests far more often. A
start now first deletes any manifest that `CURRENT` never named. The test passed 12 runs of 12, and a unit test forces the case.

The outside checker passed with seeds 700311 and 700877 before that fix, with 834,210 and 875,764 requests.

## After publishers' epochs, overflowing leaders and the last changes

A tester who wrote none of it recorded what clients sent and got, on real processes and a crowded machine. The runs marked
"last" were on fba90c3e, which has all of the release's changes to the programs. The others were on 49846ba8.

**One promise was broken, in two ways.** Behind a proxy, messages [passed each other](bugs/O6400-messages-pass-each-other-behind-a-proxy.md#what-remains).
With two nodes a region and no fault, 26 of 801 did when scripts and `PUBLISH` alternated. The tester mended that. They still can when
the publisher's node is frozen and the subscriber's dies meanwhile, which is now a known issue.

| Promise | What was run | What was found |
|---|---|---|
| A message comes at most once, and in order | 379,958 messages through two proxies to four subscribers, under 49 kills, pauses and cuts, one at a time. Of three runs, one was last and one sent all scripts to one node | None was late or doubled. |
| None is dropped without a fault | 9,620 messages, and 20,380 with three of six nodes on 0.5.0 | All came, and no node logged an error. |
| A subscriber gets each message that counted it | 785 subscriptions came and went beside 8,702 such messages, also beside 0.5.0 | None was missed, and none came that had not counted it. |
| Publishers take bounded memory | Last: 600,000 publishers that had moved, and 10,000 short connections | The node grew from 52 to 65 MB with the first 200,000, and no further. The proxy stayed at 28 MB. |
| No call runs old code once a change is answered | 126 loads, six in a row, sent plainly, in repeated batches and through a proxy. Beside them ran 71,660 calls, also after `READONLY 5000`. One run had 19 faults, and one a node of 0.5.0 | No call ran old code, and no write behind the loads ran twice. |
| One connection's commands keep their order | Last: 8,911 commands in pipelines on untagged keys, some of them busy, under 14 faults | All kept their order. A counter ended at 2,784, with 2,772 distinct replies and 42 in doubt. |
| Going round a rebuilt node changes no answer | The fault check with four nodes a region, wipes and a replacement, seed 91001 | Every promise held in 29,916 requests. |
| A starved leader sheds shards, and keeps answers right | 8,000 writes a second for 150 s on ten nodes, with two slow disks, one starved node and a kill | No answer was wrong. The starved node lost its four shards, took them back within 20 s and lost them again. No shard moved over seven times. |
| Replicas end alike under TLS | Last: 25,815 writes of all types, with odd names and values of up to 70 KB, and 63,573 beside 0.5.0. Each run had a cut link and two kills | `verify` agreed, and every value was read back from the survivors. |
| Regions that reach a majority write within 5 s | Last: 16 draws of two to four cut links among five regions, nine of them with a dead node | The longest gap was 2.9 s, and none of 22,164 replies was doubled. |
| All of them | Last: the fault check with seed 91002, and with TLS and 91003 | Every promise held in 22,634 and 13,879 requests. |

These are open:

- No node logged that it overflowed, so only the older rule for slow leaders was seen at work. The new pacing of repeats met no surge here.
- After the first run of messages under faults, one of six nodes was not running. No log had an error, and that run did not keep the output
  of its restarts. The same seed then passed, as did over a dozen other restarts. Another lab may have taken its ports while it was down.
- If a node dies while it runs a `FUNCTION LOAD`, a proxy repeats that pipeline for all of `--repeat-for`, and the commands behind
  the load then get `UNKNOWN` too. That is safe, but slow.
- 500 pipelined reads of untagged keys took 1.2 to 1.9 s from eu, and 0.3 to 0.5 s after `CLIENT ORDER TAG`. So the first run under TLS
  ran out of time as it read its values back.

## The release

One change to the programs came after that tester: [a voter no longer stays alone in a later
term](bugs/H2600-half-of-the-links-are-down.md#a-voter-stayed-alone-in-a-later-term). Only its author has read it. It has a
scenario but no deliberate break, since it bears on no safety. The profile was trained, and the frozen data written, just before it.

`scripts/make-release` stopped in its last archive, at a check of its own set-up that wanted three witnesses with 50 records
each. They had 48, 59 and 48. It now counts all witnesses' records. We made that archive again with the same program, and copied the
pins by hand. The archives now have streams too.

| Check | Commit | Result |
|---|---|---|
| The upgrade from 0.5.0, with the way back | 31664d13, which has all of the release's code | Every reply to 1,044,220 requests was right. |
| The outside checker, seed 810113 | The same code | It passed, with 933,715 requests and 121 faults. |
| The same, seed 810977 | 48c8a83f | It passed, with 881,984 requests and 119 faults. |
| `./test` on a clean clone | 31664d13 | It passed in 1,820 s, with those checks beside its build. |
| The same | 48c8a83f | It passed in 1,913 s, with the soak beside its build. |
| The fault check with two regions of gateways, seeds 81001 and 81002 | The same code | Every promise held, in 30,883 and 38,800 requests. |

**A soak of three rounds at once failed, and we stopped it.** It ran beside a build that had a higher priority, at a load
average of 1,400. The programs before `cluster`, `clients` among them, passed three times. In `cluster`, 56 tests failed 125 times, and the
later programs were not reached. Nearly all the failures were labs that did not start, shards with no leader, and requests
that timed out. None showed a lost or doubled write.

But in eight of them a blocking pop got nil, or another command took its element. The promise allows that while the waiter's node
is out of touch, as nodes there were for many seconds. **We did not check that this explains each.** They were in these tests:

- `a_waiter_that_reaches_its_leader_only_by_a_relay_is_served_first`, twice
- `a_waiter_that_had_accepted_a_dead_leaders_offer_is_not_overtaken`
- `a_waiter_is_served_before_the_command_behind_the_push`
- `a_near_waiter_for_two_keys_does_not_overtake_an_older_one`, twice
- `a_waiter_is_served_between_the_commands_of_a_batch`
- `a_waiter_with_no_room_for_its_element_gets_no_nil_and_a_block_cannot_move_it`
