# The promises of 0.4.0, checked from outside

Somebody who wrote none of Onetrip's code recorded what clients sent and got while nodes failed
under load, and judged the record against [the list of promises](promises-list.md).
[promise-checks](promise-checks.md) and [promises-of-0.3.0](promises-of-0.3.0.md) describe the
programs.

**On b6ffefdf no write was lost or doubled, and no answer was wrong. Six runs passed, one of them
with a known wait. The seventh failed on two demands that Onetrip does not promise to meet.**

## The runs

Each ran once on 8 January 2027, beside other work, at load averages of 36 to 219 on 32 cores. The
seeds were new. The wall clock never stepped by over 1 ms.

| Program | Seed | Regions x nodes | What it saw | Verdict |
|---|---|---|---|---|
| The outside checker, without `stop-in-turn` | 210306 | 5 x 2 | 35 episodes, 113 faults, 838,533 requests, 21,177 in doubt | Passed, but excused a wait |
| `stop-in-turn`, which 0.3.0 failed | 210327 | 5 x 1 | 68,445 requests. Four regions served while the fifth stayed down for 21 s. | Passed |
| The checker with `local_reads=two-clocks` | 210312 | 3 x 2 | 28 episodes, 99 faults, 709,209 requests, 21,565 in doubt | **Failed:** P5 with P6, and P15 |
| Operations, `check` | 210331 | 3 x 2 at first | 6,454 tracked writes, 59,309 changes, 35 faults, 9 changes of members, 7 backups | Passed |
| The third program | 210361 | 5 x 2 | 71,899 requests and 9 faults. None of 616 writes in doubt changed after its deadline. | Passed |
| The fourth program | 210351 | 5 x 2 | 132,685 requests, 12 faults and 11 restored backups | Passed |
| `onetrip-lab experiment upgrade` from 0.3.0, which is the project's own | | 5 x 1 | 804,105 requests. New leaders replayed 1,823 writes, and old ones 1,845. | Passed |

## The findings

1. **Four regions waited for all 11.2 s that the fifth was down** (seed 210306, P14). `kill-all` had
   killed all five at once, which leaves nobody to fence the fifth. That is what remains of
   [O5](bugs/O5-four-regions-wait-for-the-fifth.md), and PROMISES.md allows it. The checker wrongly
   put it down to load, and would have failed the run on a quiet machine.
2. **A region answered one `GET` 154 ms after it was cut off** (seed 210312, P5 and P6). P70 allows
   that for 0.8 s, and the whole history was linearizable. The checker does not know of leases.
3. **No write got through for 40 s in `outlast-tokens`** (seed 210312, P15). This was our mistake.
   The episode takes two regions away and calls them a minority, and we had forced three regions on it.

## The new promises

The list has each promise that PROMISES.md has gained since fc870d69. We added the test of P67, the
limit of P70 to one tag, and the third effect of X8, and made P14 point to the fence.

| Promise | In the list | Checked in these runs |
|---|---|---|
| A running majority serves once the rest are fenced | P66 | After kills, but not after 30 s of silence |
| `status --restartable` is safe | P67 | No |
| Local reads are linearizable, under an assumption about frozen machines | P70 | With `two-clocks` and no freeze. We did not count how many reads were local. |
| An upgrade needs no stop, and can be undone | U1 | Yes |
| `restore --until`, `restore --match` and `salvage` | P90 to P92 | No |

**Not checked either:** seven regions, power loss, real machines, high rates, wrong clocks, S3,
`FLUSHDB`, upgrades from before 0.3.0, P25, P27 to P30, P32, P35, P36, P41, P42, P44 to P46, P93
and U2.

## Tests that were changed

We read these changes, and did not run the tests.

| Commit | Verdict |
|---|---|
| efe05ba2, merged blob files | The old test was wrong, since it asked for 100 files where the store may keep 168. The new one allows 200 of 400. A store that never merges still fails, so it is as strict about its subject. It does not test the bound of 168. |
| f201bf7a, a bulk load | **Narrower than the model that it replaced.** The closed loop is a fair model of one pipeline, and keeps a queue of nearly 2 s for longer than the old rule allowed. But the first model, a burst and then a fixed rate, [was still refused after the fix](twice-the-best-rate.md#review). That case has no test, and the known issues name only several pipelines. The new test also does not assert that anything was answered. |
| 3c6ef39b, frozen leaders | Stricter overall, since such leaders were only paused before. The excuses cover just deadlines and dates, which are X8. They are wider than the comment says: they go by time alone, and so also cover shards that the frozen node did not lead. |
| 5e89b9ec, reads without a majority | Stricter. The test keeps its 790 and 810 ms, and adds a write and a read of two tags. |
| f6b61c05, diagnostics | As strict. Only the loading changed, whose errors were ignored before. |
| b6ffefdf, a full log | The change is safe for data, since it only puts off a refusal of what has not been sent, and the limits on pending requests stay. The test keeps both old cases, a second later, and adds both ways in which that second starts again. No test sends a bulk load through a full log. |

## Again, after the last changes

**On f6f3bef5 no write was lost or doubled, and no answer was wrong. Four runs passed, and one failed
on a demand that Onetrip does not promise to meet.** Each ran once on 9 January 2027, side by side,
with new seeds and without LTO. The later fix to `redis.setresp`, 09deb033, was not in the programs.

| Program | Seed | Regions x nodes | What it saw | Verdict |
|---|---|---|---|---|
| The outside checker | 65034 | 3 x 1 | 36 episodes, 115 faults, 894,439 requests, 21,988 in doubt | **Failed:** P15 |
| The same | 65035 | 5 x 1 | 36 episodes, 117 faults, 798,548 requests, 19,712 in doubt | Passed |
| The same | 65036 | 7 x 1 | 36 episodes, 122 faults, 867,614 requests, 20,129 in doubt | Passed |
| Operations, `check` | 65037 | 3 x 1 at first | 4,330 tracked writes, 45,397 changes, 18 faults, 2 changes of members, 7 flushes, 8 backups and 2 that failed | Passed |
| The upgrade from 0.3.0 | | | 803,454 requests. New leaders replayed 2,885 writes, and old ones only 5. The slowest write took 6.8 s. | Passed |

The failure is finding 3 again: `outlast-tokens` takes two of the three regions away for 40 s and
calls them a minority. The checker excused no wait. No run of it had several nodes in a region.

**New promises since 932c4fd5.** PROMISES.md gained jobs on large collections (P99), and a node that
stops writing before its disk is full (P24, P93). The guide adds that a copy of a shard leaves half of
the reserve, which we put into P93. `redis.setresp` falls under P13. None of these was checked in the
runs. The list wrongly said that Operations checks P99, but its collections are too small for a job.

We read these changes to tests, and did not run them.

| Commit | Verdict |
|---|---|
| adddb3ae, a long script | As strict. The script must now wait 10 s instead of 1.5. An attempt is dropped by the nodes' logs and never by its replies, and ten dropped attempts fail. |
| 9f988de2, space after a restart | As strict. Only the precondition gave way, by 2%, which is less than one set. The store must still shrink to a tenth. |
| 029e6a72 and 3e360075, placement | **Their timing changed,** with the deliberate halving of the span from 8 s to 4. The deadlines are stricter: 10 s for 16, 6 for 11, and 4 for 10. The demands that moves be gradual are looser: 4 s for 6, 2 for 4, and 1 for 4. Counts and places are the same. So they are as strict about the new span, but no longer require the old pace. |
| 13cd3eff, a large union | New, and sound for a repeat under `ONCE` and for the feed. It does not show that the job had begun, and the log is stalled, so no step is committed when the leader dies. Its check of the fast path also passes if the job merely takes over a second. Deaths between committed steps are left to the simulator. |
| 13cd3eff, the comparison with Redis | As strict. Jobs take half of the commands that they can do, and it requires that some ran. |
| b20c8d77, a copy on a filling disk | New, and weakens nothing. It tests the threshold, and not that a copy stops. |
| 07710393, blob files | It changes no test and adds none, though it raises the tolerated garbage from a seventh to a fifth. |
| 98628dce, hiccups | The two old cases are the same, and the new one bounds the wait from both sides. |
