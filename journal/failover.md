# Changing leaders under load

With little load, writes resumed 1.45 s after a leader was killed. At 50,000 writes/s, the first run
of `onetrip-lab experiment leader-death` had a slowest write of **11.3 s**, and sessions were closed
for writes that never arrived. All figures are single runs, most on a busy machine;
[earlier-results.md](earlier-results.md) has the last ones.

## No backlog

| Change | What showed the need | Result |
|---|---|---|
| More workers | One node leads every shard, and its three were two-thirds busy even with a warm cache. | 2.4 s with eight. The default became six. |
| Campaign when the leader's link closes | 36,000 writes were sent into the silence, and all had to be replayed. | 18,000 to 19,000. With the next row, 1.5 to 1.6 s. |
| Read the page cache on the shard's own thread | A cold leader ran each miss three times, and its warming threads took one to two cores. | Those threads fell idle. |
| Admission ignores resent requests | After a handoff, eu was refused for 9 s by a healthy leader. By our reading, the successor had answered from its own witness just as the client sent again, and that passed for the distance. | The refusals just after a handoff ended. |
| Admission leaves a shrinking queue alone | The backlog after a failover looked like overload. | Not measured by itself. |
| A stopping gateway closes its connections | 79,000 to 99,000 requests were told to use another node, and were sent to the same one again. | 400 to 1,100. |

A closed link is only a hint: pre-vote still needs a majority to agree, and no promise rests on a
lease. A machine that loses power closes nothing, and still costs the full timeout. The simulator
now gives this hint after some crashes, and falsely.

Then we logged the steps of a change of leader ([operating.md](../docs/monitoring.md)), and
counted round trips:

| Change | What showed the need | Result |
|---|---|---|
| Ask for the witnesses' lists behind the requests for votes | Listing took one more round trip. | 150 to 200 ms became 10. |
| Skip records that meet no rule, whatever their tag's home | Some 20 missing bodies, probably of guild banks, held up half the shards for a round trip. | Usually 0 to 12 are missing. Those still cost it. |
| Votes say where the voter's log ends | After a cut, the barrier took 320 ms to commit, not 140: Raft probes first, and was refused. | 150 to 170 ms. |
| Stand one tick sooner, and let a hang-up end the lease at once | `leader-silence`, new, in which no link closes, had a slowest write of 1.52 s. | With the next row, 1.38 s. |
| A retry's answer says nothing of what was lost | 14,000 repeats a second reached a leader that had lost none. One retry's answer made the whole queue behind it look lost. | Not measured by itself. |
| **Failed:** answer each write as it is replayed, to spare its client a round trip | Far regions were 300 ms behind the leader's. | 1.54 s against 1.52. Our reading is that replies wait behind reads on their connections, and those must be sent again. Removed. |

## Handing over

A handoff was a pause and an election, and the slowest write took 469 to 660 ms. Swapping a voter
had meanwhile learned to pass a term on without one ([membership.md](membership.md)), and nothing in
that needs the transferee to be next door. With every handoff done so, the transferee serves 50 ms
after the old leader stops, and the slowest write took 349 to 425 ms. The pause, Raft's transfer and
three patches to it were deleted. The price: a leader can no longer call a handoff off, so a
transferee that dies just then costs an election.

## With a backlog

`leader-backlog` stalls the log, kills the leader with 297,000 writes unordered, and heals. The
slowest write took 4.9 to 8.9 s, and 17 to 25 s in `leader-twice`. Ignoring the dead leader's late
entries, waiting for the last of them, and smaller rounds of fetching had all made no difference. We
guessed that fetching overflowed its link. **That was wrong.** The log showed three causes.

**A storm of elections.** With only the log lines added, `leader-twice` took 30 s. Each leader lost
its shards soon after it had replayed them, for eleven terms. Its queue was meant to run in slices
of 256, but every arriving request ran a slice, so one turn of the thread ran it all, with no
heartbeats meanwhile. New requests now join the back of that queue, and only a flush takes from it.

**The wrong region won.** us-west stood first and lost, because eu had 40 more entries. eu then had
to fetch 146,000 bodies that us-west held, and began to replay at 1.4 s. We weighed letting the
winner hand over at once, which by our count costs over a second. Instead a voter now answers a
pre-vote with the entries that the candidate lacks (`pre_vote_catch_up.rs`), which costs no round
trip. us-west has won every first election since, and begins to replay after 0.4 to 0.7 s.

**Replay takes 2.2 s of all six threads**, about 40 µs a write. A profile had 35% in the store's
reads and nothing else large, so more threads or a warmer cache would have bought little, and a
larger backlog would have undone it. But writes on different keys commute. A new request now waits
only for the records on its own keys (`backlog.rs`), and completes by the ordered path. The model
check and four new breaks cover the rules that this needs. With data in memory, not on the disk:

| | Writes completed in the second and third seconds | Slowest write |
|---|---|---|
| Before | 201 and 8,192 | 4.3 s |
| With pre-vote catch-up, and serving during replay | 23,707 and 45,366 | 5.6 s |
| and clients shed no load until the barrier, and replay gives way to requests | 41,329 and 46,930 | 2.7 s |

The middle row was worse because the queue looked like overload, and refused writes were repeated
late. Writes still wait 1 to 1.5 s for about four seconds: the busiest players come back first, and
they have the most records, so the work is put off less than we hoped. Giving replay only one step
in 128 was too little. On a saturated machine six shards took 20 s to reach their barrier, so it
gets eight.

**What it broke.** A restore's writes do not name the keys that they fill, so requests could pass
them ([bugs.md](bugs.md)). Any new command that touches cells beyond its keys needs the same care.

**What is left.** Writes resume within a second in every run, but the slowest still depends on the
backlog and on the new leader's threads, which are full for several seconds. With 275,000 to replay
it took 2.2 s. Later changes to the links leave fewer of the dead leader's entries on their way, so
the same experiment now replays 360,000 to 385,000, and the slowest took 3.0 and 3.3 s. Two runs
before the retries were mended took 4.5 s and, beside a compiler, 8.3 s. Next to try: spread a large
recovery over several regions' processors.

## What each shortcut is worth

The shortcuts above came one at a time, so a later one might have made an earlier one needless. To
find out, we switched each off by itself, with a temporary edit, and ran
`crates/sim/examples/failover.rs`. It takes away the leader of one shard in five regions, under 500
writes/s, on the reference distances and on random ones. The simulator charges nothing for
processors or bandwidth, so it prices only timeouts and round trips. With everything on, these are
the means of 500 seeds, in ms:

| The leader | Until another serves (reference, random) | Slowest write (reference, random) |
|---|---|---|
| hands off | 167, 205 | 287, 364 |
| is killed, and its links close | 605, 732 | 825, 864 |
| is killed with 400 ms of entries on their way | 1,004, 1,140 | 1,226, 1,270 |
| is killed while another node's disk hangs | 878, 1,019 | 1,047, 1,115 |
| loses power, and no link closes | 973, 1,086 | 1,212, 1,225 |

The next table has what is **added** to those means without each shortcut, over 100 seeds. Lines are
rough counts of code, without comments. All of these are kept.

| Shortcut | Lines | The leader | Until another serves | Slowest write |
|---|---|---|---|---|
| A closed link ends the lease | 25 | is killed | 353, 323 | 376, 331 |
| The campaign then waits for the last entries | 15 | is killed with entries on their way | 303, 188 | 270, 177 |
| Followers campaign in order of rank, not at random | 15 | is killed | 249, 170 | 172, 154 |
| Pre-vote catch-up | 50 | is killed | 223, 103 | 159, 96 |
| Vote piggyback: the witnesses' lists | 25 | is killed | 146, 141 | 27, 98 |
| Vote piggyback: the log ends | 40 | is killed | 124, 45 | 16, 19 |
| Handoff in the same term, not by an election | 95 | hands off | 102, 140 | 173, 153 |
| The old leader forwards requests | 40 | hands off | 0, 0 | 742, 686 |
| The handoff entry has the followers' progress | 15 | hands off | 0, -5 | 63, 12 |

- **The log ends are the closest call.** The slowest write hardly notices them. But until the
  barrier commits no write takes the fast path, and they bring that most of a round trip forward.
- **A closed link helps the mean, not the worst case.** The worst of the 100 runs was 100 to 500 ms
  better without it.
- **Waiting for the last entries** costs 30 to 50 ms when there is no backlog.
- **The handoff's rival** was Raft's own transfer, begun when the transferee had synced the handoff
  entry. Real processes had shown [a like gain](#handing-over).

Four small rules are against split or wasted votes, which are rare. They move the mean by 90 ms at
most, so this table has what is added to the 99th percentile of the slowest write, over 500 seeds,
in the case where that is most.

| Rule | Lines | Added without it | Verdict |
|---|---|---|---|
| Of two pre-candidates, one withdraws | 10 | 1,703 | Kept |
| A voter that has granted a pre-vote holds back its own campaign | 10 | 611 | Kept |
| A voter that has refused a shorter log campaigns next | 10 | 316 | Kept |
| A voter that has caught a candidate up waits a whole timeout more | 10 | 39 | **Deleted** |

The last had been made needless by the second. Without it no mean was worse and five of the six
percentiles that moved were better, by up to 209 ms. With syncs of 200 ms, where a candidate is
slowest to save what it was given, it gained no more than 2 ms in any mean either.

Two more are kept though this experiment cannot price them:

- **A new leader's first quorum check is waived** (5 lines). That changed nothing here, where every
  round trip is shorter than the timeout. Without it, the scenario
  `new_leader_outlasts_a_slow_first_round_trip` ends with no leader.
- **A transferee that is still taking a backlog gets more time** (10 lines). It is meant for a link
  that is full, which the simulator does not have. When entries were merely delayed, it made the
  slowest write 40 ms slower, and no test of placement needs it. Weigh it next on real machines.
