# The promises of 0.3.0, checked from outside

Somebody who wrote none of this release's changes recorded what clients sent and got while nodes
failed under load, and judged the record against [the list of promises](promises-list.md).
[promise-checks](promise-checks.md) describes the older outside programs and their earlier runs.

**On ef8756ad no write was lost or doubled, and no answer was wrong. One run failed P14, by the known
wait [O5](bugs/O5-four-regions-wait-for-the-fifth.md).**

## The runs on ef8756ad

Each ran once, with a new seed, on 8 January 2027. They ran side by side on 32 cores that other
checks used too, at load averages of about 40 to 510. We compared the wall clock with the monotonic
one twenty times a second, and it never stepped by over 20 ms. The checker excused no wait as a
matter of load.

| Seed | Regions x nodes | Episodes | Faults | Requests | In doubt | Verdict |
|---|---|---|---|---|---|---|
| 173806 | 5 x 2 | The 31 that share a cluster, without `stop-in-turn` | 77 | 629,529 | 14,578 | Passed |
| 173810 | 3 x 3 | The same | 72 | 710,258 | 13,204 | Passed |
| 173813 | 7 x 1 | The same | 71 | 533,364 | 14,098 | Passed |
| 173819 | 5 x 1 | The four that get a cluster of their own | 38 | 209,601 | 8,482 | Passed |
| 173825 | 3 x 2 | `stop-in-turn` | 4 | 20,634 | 653 | Passed, but all three regions came back |
| 173827 | 5 x 1 | `stop-in-turn` | 6 | 22,403 | 1,589 | **Failed:** P14 and nothing else |

We added the last because seed 173825 kept no region down. Its four regions waited for all 22.0 s
that the fifth was away. That is O5, and no matter of load. With seeds 173806 and 173813, `kill-all`
kept a region down for only 5.5 s and 4.1 s, which is too short for the checker to judge.

All of these passed.

| Program | Seed | What it saw |
|---|---|---|
| Operations, `check` | 173833 | Five regions, 5,303 tracked writes, 42,783 changes, 34 faults, 8 changes of members and 7 backups. It ended with 733 keys. |
| Operations, `check` | 173841 | Three regions, 5,866 tracked writes, 46,403 changes, 24 faults, 3 changes of members, 7 backups and 7 flushes. It ended with no keys, so its comparison of the feed with the store proves little. |
| `check-extremes` | 173842 | A backup of 36 MiB at the size limits, restored through kills |
| `check-retention` | 173843 | 14,317 changes, 43 faults and 8 changes of members |
| `check-changes` | 173844 | 1,443 comparisons over 12,777 requests |
| The third program | 173861 | 92,784 requests and 12 faults. None of 793 writes in doubt changed after its deadline. |
| The fourth program | 173851, 173852, 173854 | 403,692 requests and 42 faults, on 5 x 2, 3 x 2 and 5 x 1 |
| Its upgrade from 0.2.0 | 173871 | 5,161 writes, of which 672 were acknowledged while the log was stalled. The first node's disk was emptied too. |
| Its upgrade from 0.1.0 | 173872 | 4,383 writes, of which 635 were acknowledged while the log was stalled |

**Not checked from outside:** power loss, real machines, high rates, wrong clocks, S3, damaged parts
of a backup, blocking pops of sorted sets, P25, P27 to P30, P32, P35, P36, P41, P42, and P44 to P46.
Nodes were rebuilt in many runs, but with little data, and nothing judged where a copy came from or
whether it was resumed.

## The new promises

The older programs know nothing that 0.3.0 added, so we wrote a fourth, which shares no code with
the project either. Under its load a minority of regions is killed, stopped, emptied, paused or cut
off, at times after a stall of the log, and at times all nodes are killed. We added P63 to P65 to
the list, which lacked them.

| Promise | How | What the three runs saw |
|---|---|---|
| P60 | One writer takes three keys, in one shard or several, through numbered states. Some states delete keys. Readers at every node allow 300 to 4,000 ms, and must see one whole state that is new enough. | Of 68,403 reads, 4,615 missed a recent write, and none was torn or too old. |
| P60 | The same readers read strings to which they append without repeats. What they see must begin the final value, and lack the append that is pipelined behind the read. | All 15,769 did. By `INFO`, 65% of both kinds of read stayed in their region. |
| P61, P64 | Each trial has two fresh lists, and up to three waiters and three elements. The waiters time out or hang up close to the push, repeat under `ONCE`, or wait for ever. | None of 15,535 elements was doubled, and none was lost under `ONCE` or to any of 3,166 nils. The waiters' order held in all 44 such trials that met no fault. |
| P62, P65 | Numbered messages go to a channel's and a pattern's subscriber at every node. Scripts and blocks publish their key's name, which the first to get it reads at once. | None of 1,550,215 deliveries was a repeat, out of order or ahead of its write. All 194,651 that were due while nothing had failed arrived. |
| P22, P40 | Backups of over 40 MB go to folders during the faults, and most are killed and run again. Each is restored into one node. The numbered states must fit one instant, which for a resumed backup lies in its first run. | All 32 were right, 11 of them resumed. We killed 15 restores and then their node, and each cluster stayed closed until the restore was run again. |
| P63 | `DBSIZE` is compared with `KEYS` after the faults and after each restore. | They agreed. |
| P43 | The old release's log is stalled under load, all nodes are killed, and they start as the new program. | Every mark was there once, and every repeat got its first reply. |

Of those elements, 33 went to a caller who had no token and was left in doubt, as the documents allow.
Twelve of them were in trials whose callers hang up. From outside we cannot tell whether such a
reply was on its way, or whether the element should have been put back.

After each run the judges of P22 and P60 to P62 got a doctored record, and refused it. They have not
been tried against a server that was broken on purpose.

## What earlier builds showed

We first ran the programs on two builds of the half hour before, so that there was time for fixes.
The outside checker passed with seeds 171301 to 171303, over 990,966 requests and 154 faults. So did
the programs for operations, and the third. Of six runs of the fourth, three passed, and so did two
of three upgrades. These are the failures, and one thing that no judge looks at.

1. **A waiter slept beside an element** (seed 171324, P64). With no fault, a `BLMOVE` timed out just
   as an element was pushed. The `BLPOP` behind it got nil two seconds later, and the element stayed.
   A reproducer that aims at this moment hit it in 3 trials of 1,200. That build lacked 79526747,
   which a review had just brought. With it, the reproducer hit it in none of 4,800, and in none of
   1,200 on ef8756ad.
2. **An upgrade from 0.1.0 waited for `trust-disks`** (seed 171333), when we also emptied a disk.
   0.1.0 writes no note of the members, and the changelog of 0.2.0 names this wait. We did not try
   that case again on ef8756ad.
3. **Our own mistake** failed seeds 171320 and 171321. A client gave up after 4 s on a pop that
   waits for over 3.9 s and is answered a round trip late, and so repeated it without end. It now
   gives up after 7 s. No judge was changed.
4. **A backup of 35 MiB first gave its size as 188 GiB.** Commit 870cdd28 bounds that estimate, and
   on ef8756ad it was 170 MiB.
