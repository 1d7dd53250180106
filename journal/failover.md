# Changing leaders under load

With little load, writes resumed 1.45 s after a leader was killed. At 50,000 writes/s, the first run of
`onetrip-lab experiment leader-death` had a slowest write of **11.3 s**, and sessions were closed for writes that never
arrived. All figures are single runs, most on a busy machine; [docs/results.md](../docs/results.md) has the last ones.

## No backlog

| Change | What showed the need | Result |
|---|---|---|
| More workers | One node leads every shard, and its three were two-thirds busy even with a warm cache. | 2.4 s with eight. The default became six. |
| Stand for election when the leader's link closes | 36,000 writes were sent into the silence, and all had to be replayed. | 18,000 to 19,000. With the next row, 1.5 to 1.6 s. |
| Read the page cache on the shard's own thread | A cold leader ran each miss three times, and its warming threads took one to two cores. | Those threads fell idle. |
| Admission ignores resent requests | After a hand-over, eu was refused for 9 s by a healthy leader. By our reading, the successor had answered from its own witness just as the client sent again, and that passed for the distance. | The refusals just after a hand-over ended. |
| Admission leaves a shrinking queue alone | The backlog after a failover looked like overload. | Not measured by itself. |
| A stopping gateway closes its connections | 79,000 to 99,000 requests were told to use another node, and were sent to the same one again. | 400 to 1,100. |

A closed link is only a hint: pre-vote still needs a majority to agree, and no promise rests on a lease. A machine that loses power
closes nothing, and still costs the full timeout. The simulator now gives this hint after some crashes, and falsely.

Then we logged the steps of a change of leader ([operating.md](../docs/operating.md#watch)), and counted round trips:

| Change | What showed the need | Result |
|---|---|---|
| Ask for the witnesses' lists behind the requests for votes | Listing took one more round trip. | 150 to 200 ms became 10. |
| Skip records that meet no rule, whatever their tag's home | Some 20 missing bodies, probably of guild banks, held up half the shards for a round trip. | Usually 0 to 12 are missing. Those still cost it. |
| Votes say where the voter's log ends | After a cut, the barrier took 320 ms to commit, not 140: Raft probes first, and was refused. | 150 to 170 ms. |
| Stand one tick sooner, and let a hang-up end the lease at once | `leader-silence`, new, in which no link closes, had a slowest write of 1.52 s. | With the next row, 1.38 s. |
| A retry's answer says nothing of what was lost | 14,000 repeats a second reached a leader that had lost none. One retry's answer made the whole queue behind it look lost. | Not measured by itself. |
| **Failed:** answer each write as it is replayed, to spare its client a round trip | Far regions were 300 ms behind the leader's. | 1.54 s against 1.52. Our reading is that replies wait behind reads on their connections, and those must be sent again. Removed. |

## Handing over

A hand-over was a pause and an election, and the slowest write took 469 to 660 ms. Swapping a voter had meanwhile learned to pass a
term on without one ([membership.md](membership.md)), and nothing in that needs the heir to be next door. With every hand-over done
so, the heir serves 50 ms after the old leader stops, and the slowest write took 349 to 425 ms. The pause, Raft's transfer and three
patches to it were deleted. The price: a leader can no longer call a hand-over off, so an heir that dies just then costs an election.

## With a backlog

`leader-backlog` stalls the log, kills the leader with 297,000 writes unordered, and heals. The slowest write took 4.9 to 8.9 s, and
17 to 25 s in `leader-twice`. Ignoring the dead leader's late entries, waiting for the last of them, and smaller rounds of fetching
had all made no difference. We guessed that fetching overflowed its link. **That was wrong.** The log showed three causes.

**A storm of elections.** With only the log lines added, `leader-twice` took 30 s. Each leader lost its shards soon after it had
replayed them, for eleven terms. Its queue was meant to run in slices of 256, but every arriving request ran a slice, so one turn of
the thread ran it all, with no heartbeats meanwhile. New requests now join the back of that queue, and only a flush takes from it.

**The wrong region won.** us-west stood first and lost, because eu had 40 more entries. eu then had to fetch 146,000 bodies that
us-west held, and began to replay at 1.4 s. We weighed letting the winner hand over at once, which by our count costs over a second. Instead a voter now
answers a pre-vote with the entries that the candidate lacks (`sponsoring.rs`), which costs no round trip. us-west has won every
first election since, and begins to replay after 0.4 to 0.7 s.

**Replay takes 2.2 s of all six threads**, about 40 µs a write. A profile had 35% in the store's reads and nothing else large, so more
threads or a warmer cache would have bought little, and a larger backlog would have undone it. But writes on different keys commute.
A new request now waits only for the records on its own keys (`backlog.rs`), and completes by the ordered path. The model check and
four new breaks cover the rules that this needs. With data in memory, not on the disk:

| | Writes completed in the second and third seconds | Slowest write |
|---|---|---|
| Before | 201 and 8,192 | 4.3 s |
| With sponsoring, and serving during replay | 23,707 and 45,366 | 5.6 s |
| and clients shed no load until the barrier, and replay gives way to requests | 41,329 and 46,930 | 2.7 s |

The middle row was worse because the queue looked like overload, and refused writes were repeated late. Writes still wait 1 to 1.5 s
for about four seconds: the busiest players come back first, and they have the most records, so the work is put off less than we hoped.
Giving replay only one step in 128 was too little. On a saturated machine six shards took 20 s to reach their barrier, so it gets eight.

**What it broke.** A restore's writes do not name the keys that they fill, so requests could pass them ([bugs.md](bugs.md)). Any new
command that touches cells beyond its keys needs the same care.

**What is left.** Writes resume within a second in every run, but the slowest still depends on the backlog and on the new leader's
threads, which are full for several seconds. With 275,000 to replay it took 2.2 s. Later changes to the links leave fewer of the dead
leader's entries on their way, so the same experiment now replays 360,000 to 385,000, and the slowest took 3.0 and 3.3 s. Two runs before
the retries were mended took 4.5 s and, beside a compiler, 8.3 s. Next to try: spread a large recovery over several regions' processors.
