# Tests that were loosened after they failed, and failures that nobody had explained

A reader who wrote none of these changes went through them. A test may excuse a slow machine only if
it shows that the machine was slow at that moment. An attempt that is spoilt does not count as a pass.

## Loosened before 0.4.0

| Entry | What had been loosened | Verdict |
|---|---|---|
| K72 | A restore's test waits for readiness | Sound. Nothing promises readiness when the tool ends, and the check against early readiness is whole. Its comment no longer gives a guess as the cause. |
| K73 | The test of a long script drops attempts in which a leader changed | Mended. The key must now agree with a dropped attempt's replies. |
| K74 | Shards may come back over a shorter span | Left. It follows a change of design, and bears on no answer. Real machines have still not run it. |
| K75 | The fault check allows reads under a lease | Sound. It covers reads of one tag for 0.8 s, only with `local_reads`, and they must still be linearizable. |
| K76 | The simulator excused frozen leaders | Gone since 295c73df. No judge looks at freezes, which strike 13% of the schedules. They still spare those with wrong clocks or `one-clock` leases. |
| K78 | The trials' faults were made milder | Not run again. The harsh forms are options of the trials, which need real machines. |
| K79 | One starved thread excused every election among runaway scripts | Narrowed. Each election needs a starved thread in the 3 s before it, and the good client's timeout needs an election during that request. The thread may still be any node's. |
| K80 | The experiment `upgrade` allows two errors | Sound. Both are a `TRYAGAIN` from a node that stops or starts, as in any restart, and each such write must succeed when it is repeated. |
| K81 | The simulator's operator ends waits | Left. It acts only beside a lost voter, without a sure majority, and never on a disk that went back. A node that noted too long a log would still pass. |
| K82 | Some faults are played only in the simulator | Left. No judge was weakened. |
| K83 | Deadlines were judged only without drift | Mended earlier. A quarter of the schedules have the promised drift, and are judged by the timeout. Greater drifts get a wider bound. |
| K84 | The fault check excused a long script's time limit, and any aborted `EXEC` | Both are gone. An abort now needs a write that can have changed the key since the `WATCH`. Waits across shards are still judged only between faults. |
| K85 | Small changes | We did not read these again. |

K77, the bulk load, belongs to the work on overload.

## Loosened since

| Test | What it requires now |
|---|---|
| `bad_commands_get_errors_and_change_nothing` | Each command is sent once and must get its own error, as in 0.4.0. The node's timeout is 90 s, but only a runaway script on a thread that was starved during that call may take over the usual 10 s. |
| `keys_on_which_two_witnesses_hold_rival_writes_are_named` | An unnamed key needs a leader in us-west at the stall, or a change of leader during it. The test then begins again, and passes only once the key is named. |
| `a_full_shard_stores_no_script_no_copy_of_a_value_and_no_result_of_a_job` | It runs on nearly full disks again too. Only the copy under a token is allowed there, by design. |
| `readers_who_fill_a_shards_queue_have_no_writer_refused` | `readers_who_fill_the_session_leave_a_writer_all_of_it` shows what it no longer did. It fails if readers count against writers. |
| `a_command_that_was_held_for_the_date_gets_no_second_timeout` | It drives the dispatcher, which sets the deadline. It fails if that counts afresh. |
| The test of rare paths | It is as in 0.4.0 again: the first 500 schedules must reach every path. Two new runs of faults, in `sim/src/faults/traps.rs`, bring the two rarest from one schedule in a thousand to about one in seventy. |
| `a_new_form_that_is_sent_before_finalizing_is_noticed` | It goes by the names of the previous release again. |

The first of these had once got `UNKNOWN` for its greedy script, and we reproduced that. A run that is
stretched to 200 ms is stopped and begun again, [as documented](../docs/redis-differences.md). So on
a starved thread, a script never reaches its limit:

| Busy loops on the node's one core | An endless loop | The greedy script |
|---|---|---|
| 0 or 2 | Over its limit | Over its limit |
| 7 | Over its limit | `UNKNOWN` after 10 s |
| 14 | `TRYAGAIN` after 10 s | `TRYAGAIN` after 10 s |

## The three failed upgrades from 0.3.0 (K64)

Three clusters of five regions ran side by side, each with 2,000 writes a second. Each had a node
restarted, its leaders killed in a stall of the log, `verify` and `backup` run, and another node
restarted. One cluster was upgraded on the way, and the other two were controls. All that was done
once on 32 shared cores, and once on two of them.

| Cores | Releases | Whole after the first restart | Serving after the kill | Handoffs | Load |
|---|---|---|---|---|---|
| 32 | 0.3.0 alone | 1.5 s | 3.2 s | 91 | No error but from stopping nodes |
| 32 | 0.3.0 to 0.4.0 | 2.0 s | 3.7 s | 66 | The same |
| 32 | 0.4.0 alone | 1.5 s | 3.2 s | 98 | The same |
| 2 | 0.3.0 alone | Not in 90 s | 60 s | 387 | Did not end in 240 s |
| 2 | 0.3.0 to 0.4.0 | Not in 90 s | 41 s | 588 | 85% of the requests refused |
| 2 | 0.4.0 alone | 80 s | Not in 90 s | 594 | Did not end in 240 s |

The starved upgrade had the errors of the failed runs, and the controls collapsed as it did. So want
of cores is enough to explain them, and the mixed cluster was no worse. We did not try the range
between, where it might give way sooner.

## The upgrade from 0.4.0

The experiment now has the fault check's clients and judge beside its load. They send batches,
functions, blocking pops, trades and watched blocks through every step, the way back included. The
first run found that a connection's own write was answered before its invalidation. The changelog
lists that bug of 0.4.0, so the experiment leaves that one promise out.

A second run collapsed in its first step, at a load average of 300. A third did all twelve steps with
no wrong reply, but they outlasted its load. On a crowded machine, pass `--seconds 420`.

The fourth failed with no wrong reply, since 73 requests got "TRYAGAIN the script could not be read
from the cluster". A restarted node must fetch each script again, and both releases give that error
whatever made the fetch fail. We do not know the step or the release, and did not excuse it
([O3560](bugs/O3560-unread-script-hides-its-cause.md)). The fifth
run was meant to find them, and passed instead, at a load average of 50 to 85. It had 1,086,800
requests of load, and 47,818 of the check's clients, besides 141 batches and 453 calls of functions.

The fault check ran four times for 200 s with its new rule for `EXEC`, which no run broke. One passed.
Three ended early for slow requests, while a soak took the load average to between 200 and 330.

## Failures that were tried again

The tests of K63 and K70 ran on two cores of a machine with a load average of 120 to 220, with their data in memory.
So a disk that stalls was not tried.

| Entry | Failure | Result |
|---|---|---|
| K63 | 802 changes for 800 writes | The test's writes have tokens now, and it requires the exact count. It passed 100 times, ten at once. |
| K63 | A node held one replica of two | It passed 50 times, five at once. The cause stays unknown. |
| K70 | A pipelined increment got no number | It passed 200 times, ten at once. It now prints the reply. |
| K70 | Waits for compactions | Four such tests passed 32 times each. |
| K65 | A shard took 15 s to serve after all nodes had restarted | Seen again. Of 56 such restarts under load, eight took 12 to 32 s, all in one spell at a load average over 140. The others took 3 to 9 s. In the worst, nodes called themselves stalled though their data was in memory, so new leaders stepped down or handed off. |
| K66 | Five simulated schedules | Of 15,000 new ones at 59448381, one failed on the placement of witnesses, as seed 3625 had. That was a new bug, [H3380](bugs/H3380-relayed-ballots-hide-a-cut-link.md), which cannot have caused the old failure. Of 12,000 more after its fix, one failed, which is [H3565](bugs/H3565-only-fit-candidate-withdraws.md). We did not trace the five old seeds. |

## Leads that were no bugs

- A node with `memory_mb = 32768` and 152 MiB free refuses a restore of 1 MB, and one with 1024 takes it.
  The first has used about half of its `onetrip_disk_least_free_bytes`, and the rest is kept for its own
  work. Both refuse ordinary writes too.
- `backup --to FILE` looks at that name again just before it renames its file, and leaves another's file
  alone. `a_backup_replaces_no_file_that_takes_its_name_meanwhile` now shows that. A file that appears
  between those two system calls would still be replaced.
