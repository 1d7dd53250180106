# Why one slow leader stopped a whole cluster, and where a death's seconds go

## The problem

On forty machines at 600,000 writes a second, p50 was 645 ms over the floor while most machines were a third idle. Credit was the
suspect, since 10 to 20% of the shards were short of it and the leaders' queues were only 2 to 12 ms long.

**It was not the pool.** In the model of `credits/tests/`, we stalled or slowed a flooded worker in eight patterns, from 40 ms in
every 100 to 3 s at 40% in every 6. It was busy for 100% of its working time in all of them. So the rate does not ramp up too slowly,
and we left it alone.

**The wait was at the door.** The nodes' metrics show a mean of 180 to 260 ms from the door to the reply, which is about 70 ms over
the floor. A connection stops at the first shard with no room, and sessions held only 200 ms. So every connection ran at the pace of
whichever leader was slowest at that moment. With sixteen leaders, one nearly always is. That is a production line without buffers.

## The options

These are the longest waits in the socket, in seconds, of one connection that sends to sixteen leaders for 60 s. From the 15th
second each leader is slow for a while, in turn. The load is 57% or 71% of a leader's full speed, and every leader could carry it alone.

| Each leader runs at | Before | What the leader owes | A buffer, for unsent requests only | A whole buffer | **A growing buffer** |
|---|---|---|---|---|---|
| 43% for 1 s in 4 | 1.1, 9.6 | 0, 0 | 0, 0 | 0, 0 | 0, 5.9 |
| 43% for 2 s in 8 | 8.0, 15.5 | 0, 0.1 | 0, 0 | 0, 0 | 0.2, 14.6 |
| 43% for 5 s in 32 | 10.0, 17.1 | 0.7, 5.4 | 0, 7.5 | 0, 7.2 | 0, 17.1 |
| 29% for 3 s in 16 | 20.9, 26.0 | 1.3, 4.2 | 10.0, 16.1 | 1.0, 7.2 | 21.5, 25.0 |
| 14% for 2 s in 16 | 21.7, 25.2 | 1.8, 10.5 | 18.2, 22.8 | 0.3, 11.9 | 19.3, 22.9 |

- **What the leader owes** let sessions hold the shortfall against the leader's usual rate. It never holds more in a surge, which is
  elegant. But it has a second stable state: if leaders are uneven from the start, the usual rate is the throttled one. The second row
  was then 1.8 and 5.1 s. Nor does it help a leader that is always a little short, which needs some seconds to shed shards.
- **A long hold unless most shards are short** would need a view of the whole node, and would keep a light connection behind 2 s of
  a flood for as long as one hot shard lasts. It was not built.
- **A whole buffer** holds 2 s at the rate before the shortage, or at the present one if that is higher, and shrinks in 2.7 s once it has been full. It needs no guess at the cause. It replaced
  the excuse for a silent leader and that for its successor. The rows that it does not cure need more than 2 s.
- **A growing buffer** is what we kept. It grows only as fast as a stall could fill it, so a surge fills it while it is small. A new or silent
  leader's shard has all of it at once. It gains far less, since one connection's backlog looks like a surge to the next shard. But the whole
  buffer broke three assertions of the door's model with every size and rate that we tried, from 0.75 to 2 s. Light senders were refused while it
  shrank, for one. [Its patch](buffers-for-slow-leaders-whole.patch) is the better start for a large cluster, once sessions send their own backlog fairly.

On forty less starved machines, one run of a whole buffer, together with new rules for placing leaders, refused nothing and had a
p50 of 48 to 138 ms. That run does not say what each change gained.

**A whole buffer's price is paid in a surge.** Its first seconds wait in the sessions, oldest first, where they can no longer be refused. A light
connection on a flooded shard waits up to 2.2 s meanwhile. In the model the sessions hold 200 ms again after 4.5 s. These are single runs
of five nodes on three crowded cores, with 8,000 writes a second and 4.3 times that for 5 s. Each missed the targets for a surge.

| Buffer | Requests pending at the surge's end | Seconds after it until the median write is within 1 s of the floor |
|---|---|---|
| None | 13,000 | 1 |
| It shrinks in 4 s, and only while it is full | 61,000 | 6 |
| It goes on shrinking once it has been full | 62,000 | 3 |
| That, and it ignores the peaks of the rate in a shortage | 40,000 | 5, but within 1.2 s after 2 |

On real processes the rate of answers swings, so a buffer that went by its highest value was far too large, and seldom seemed full. A
silence does not count as being full, or a pause of just 2 s would cost all connections 13 s in the model. With a growing buffer, the model's
sessions hold under 200 ms throughout a surge. That was measured neither on real processes nor on many machines.

## Credit from the wrong pool

A lane was for a node, and a pool is for a worker. Those match only if nodes have as many workers. In the model, five senders with
one worker each flooded one of a leader's four. The three idle pools kept the lane open, and the fourth's queue reached 13 s. A grant
now says how many workers its node has, and there is a lane for each. The queue is then 189 ms. Nodes of one size still have one lane.

## A leading node's death at 70%

We logged pools, lanes and rooms four times a second on five nodes of one core, and profiled the successor.

| Seconds after the death | What happens |
|---|---|
| 0 to 0.5 | The election. |
| 0.5 to 1.1 | The successor recovers, and runs the advance copies and then their repeats. We estimate that waste at 60 ms. |
| 0.5 to 5 | It leads all 32 shards and serves the dead region's clients too. It runs 19,000 of the 28,000 requests a second, with no idle time and a flat profile. The dead node's shards leave it at four or five a second. |
| 6 to 8 | The node is back. Reading the log for it takes 19 to 26% of a leader's core, and both leaders are short again. |

So nearly all of the backlog is the deficit of the third row, and credit holds nothing back. While the successor is short of credit, the
dead node's shards now leave it within a second. Electing their stand-in at once [was worse](failures-at-peak.md#who-should-be-elected)
on real machines, and a successor that copes still hands them over slowly.

These runs had 13,000 writes a second, which is about 70% of what these cores carried. Others took 12 to 44% of the cores' time, so
runs of one build differ widely. Each figure is the slowest write over the floor, in seconds, and no answer was wrong.

| Build | Slowest write in each run | Refused |
|---|---|---|
| Before | 2.8, 9.1, 2.3, 2.0, 2.0 | 7,500 in the second run |
| With whole buffers and quick handoffs | 12.2, 1.8, 1.4, 1.6, 1.8 | 23,768 in the first run, in which every possible stand-in called itself slow |

**The target of 1.5 s is still missed,** narrowly. The writes that the death catches take 1.0 to 1.3 s before there is any backlog. At 85%,
one run had its last bad second 9 s after the return and refused 3,556. Another had it after 4 s, and refused nothing.

The code that we kept was run once, on quiet cores. It refused nothing, and the slowest write took 0.8 s over the floor. But those cores
carried far more, so that load was well under 70%, and the run says nothing of the target.

## What showed no gain

The successor's own gateway waits about twice as long as the others, since its requests pass two queues and its lane has no round trip to
cover that. We tried two cures, each in two runs. Nothing stood out from the noise, in which unchanged runs had 2.8 and 9.1 s.

| Change | Slowest write, s |
|---|---|
| The pool weighs each window by how long its credit really takes to come back | 14.7, 10.4 |
| A round takes up to three portions of the node's own requests while they are the oldest | 1.5, 11.2 |

Both deserve a quiet machine. So does sending a returning node less of the log while its leaders are short of credit, which we did not build.
