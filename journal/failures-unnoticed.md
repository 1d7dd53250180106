# Failures that players should not notice

## The question for real machines

On one machine 0.3.0 rides out a leading node's death and return: the slowest writes took 0.93 and
0.86 s (`scripts/rehearse kill 32000 --nodes-per-region 2`, 14 cores). On forty they took 9 and 17 s.
The lab's proxy ends each TCP connection at once, and this kernel has no `netem`, so one machine
cannot say how much of that difference is TCP over distance. Ten machines can.

The later questions were the same for each fix, and whether a cut, a rolling restart and bursts
behave over real links as they do here.

## How we measured

Ten 8-core machines, two in each of the five regions, ran 16 shards. The builds had no link-time
optimization. `scripts/trial` offered 150,000 writes a second, which is the share of capacity that
600,000 are on forty, or about 140,000 where the victim offered none. **Each figure is from one
run**, and most fixes were measured together with others. No check found a wrong answer. A death is
a SIGSTOP: no link closes, but no unsynced write is lost either.

| Fault | Aim | Slowest write | Refused |
|---|---|---|---|
| A leading node dies | 1.5 s | 1.36 s, and **2.05 s** in a later run (0.3.0: 3.07 s) | 0 |
| It returns after 20 s | 0.75 s | 0.75 and **0.92 s** (0.3.0: 0.87 and 0.95 s), while a return still cost an election | 0 |
| It returns after five minutes | 0.75 s | **0.82 s**, as its shards moved back 37 s later | 0 |
| It dies with 220,000 unordered writes | 2.5 s | 2.37 s, of the writes sent from the death on | 0 |
| The same, but its log arrives after its death | 2.5 s | **7.9 and 9.8 s** | **41,000 and 162,000** |
| Every node restarts, 9 s apart | 0.75 s | **1.06 s**, and over the aim in 10 seconds of 90 | 0 |
| A leading region is cut off for 60 s | settled in 5 s | 1.37 and 1.44 s, settled in 5 and **8 s** | 0 |
| It returns, and its players had stayed with it | the same | 1.5 s in the other regions, settled in **15 s** | 0 there |
| It returns, and its players turn to other regions | | | **844,000 there** |

## Where a death's three seconds went

| Step | 0.3.0 | What we did |
|---|---|---|
| Noticing the silence | 0.55 s | Nothing. A shorter timeout would unseat leaders that only stutter. |
| Pre-vote and vote | 0.32 s | The followers of a busy leader begin the pre-vote up to 150 ms before the timeout. |
| Fetching two to eight records | 0.11 s | The new leader had been sent these writes, and had refused them as a witness. It now keeps such bodies for a moment. |
| Replay | 0.45 s | Followers that may lead keep their cache warm. |
| Committing the barrier | 0.55 to 1.35 s | See below. |
| Resends | the rest | They go oldest first, and the leader's queue takes sessions in turn. |

We had blamed slow start for the idle links. `ss -ti` showed another limit: the **receive window**
of a link that has carried little stays at 64 KB, and took up to 1.5 s to grow. A fixed `SO_RCVBUF`
is capped by a sysctl and ends autotuning. Raising `SO_RCVLOWAT` for a moment grows the buffer with
neither drawback, though only recent kernels widen the window in full. That and the early pre-vote
gave 1.73 s, and the others 1.36 s. Handoffs back fell from 0.75-0.95 s to 0.39-0.51 s.

In the run of 2.05 s, eu won the elections. Its votes took 0.41 s, and it had to fetch 2,000 records
a shard, which took up to 0.55 s. We do not know why no nearer region won: only six machines'
results were fetched, and none of us-west's. That was the run with the five-minute absence, so both
of its slowest writes are those of five generators out of nine. None of the nine saw a refusal.

## The other faults

**A return.** An overdue commit used to send everything to a follower that was far behind, even if
the commit did not need it. Now it does not, and a full, strained leader lets a follower gain only a
quarter of the log's rate. The shards of a node that is down or unfit go to fixed deputies.

**A cut.** The region comes back with all its players' repeats at once. Its gateways now begin at
their earlier rate. That does not help if the repeats arrive at other regions' gateways, which cannot
tell them from their own players': 629,000 were refused with 0.3.0's admission, and 844,000 with the
new. The generator did that by accident, taking any gateway as a standby. **We changed it after those
runs** to stay in its region, which is a milder load. `trial --roam yes` sends them to other regions
again.

**Bursts.** A node that is stopped for 40 ms of every 100 now calls itself slow, and sheds its
shards. On one machine, with three nodes a region, its neighbours' p99 over the floor went from 38
to 75 ms in 0.3.0, and from 40 to 22 ms now. On real machines the first rule never fired, since it
excused busy nodes. Now a busy node is slow if its stops are 20 ms long and three times its peers'
median. That took 1.7 s, but **it kept its four shards** until the load ended: us-east was full, and
eu is further than the node was slow. Its neighbour's median was back in 2 s, while the p99 of its
seconds ranged from 150 to 320 ms, against 140 to 205 before. So the aim of 20 ms is not met at peak.

**A backlog.** The fault first lifted its block as the node froze, so the dead node's kernel
delivered the stalled log, and not equally to all. Far regions then won elections, and fetched about
30,000 records a shard. A machine without power sends nothing, so **we changed the fault after it had
failed**, and it now keeps the block. The first form, now `late=N`, can still happen when a process
hangs just as a stall ends, and is not fixed.

Letting the near candidate wait longer to catch up gained nothing, and we took that out. On 14
shared cores, `leader-backlog` at 40,000 writes a second replays over 350,000 writes, and
takes 3.1 s against 0.3.0's 3.3 s.

The rolling restart, the last bursts and the five-minute absence ran on a build that still had that
longer wait.

## Not measured

- Packets of 1,500 bytes. These machines' have 60,000, so the congestion window opens far sooner.
- 0.3.0 on real machines for the cut, the rolling restart and the bursts.
- A rolling restart without health checks. A stopping node then refuses its own clients, and a
  starting one makes them wait for most of a second.

## Review

We read the detour, the kept bodies of refused requests, the head start and the new order of resends,
and found no wrong answer. A kept body is taken only for the term in which it came, and a write names
the writes that it follows, so the order of resends is free. `onetrip-sim run --harsh` passed seeds
3,500 to 3,799. Seed 3,625 had once failed on the placement of witnesses, and we do not know why.

The lab's tests use `stall-log` to keep writes out of the log under a standing leader, and that still
holds. But its fault check no longer keeps a new leader from committing its barrier. Only the
simulator's scenarios are sure to do that now.
