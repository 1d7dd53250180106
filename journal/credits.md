# Credits in place of throttles

## The problem

Release 0.5.0 had a metastable state. A load that it carried without a refusal was still refused 27 s
after a leader had died and returned. Its gateways each guessed a shard's queue from their own delays,
and tolerated seconds of it before they refused. That queue stood inside the leaders, where requests
are sent again after 0.7 s, leases stop at 0.6 s, and witnesses offer orphans after 2 s. Each timer
made more work. [Three](overload.md) [earlier](twice-the-best-rate.md)
[attempts](onset-and-end-of-overload.md) had tuned when to refuse, and left the queue where it was.

## The design

A session sends a leader nothing without credit, and what has none waits where it costs nothing.

| Question | Options | Choice, and why |
|---|---|---|
| What is counted? | Requests that are unanswered, or requests that the leader has not yet taken from its queue. | The second. A write that waits for a lock would hold its credit, and one busy key would stop a node. |
| Tokens or windows? | Tokens that are returned, or absolute counts as in QUIC. | Absolute counts. An ask carries the lane's count and queues behind its requests, and the grant is a window beyond that count. Nothing is returned, so nothing can leak, and the leader keeps only each lane's demand, for half a second. |
| Where is the gate? | In the dispatcher, before forwarding, or in the session that talks to the leader. | In the session. Repeats, lapsed local reads and forwarded requests all pass there, and it needs no lock. Only a shard's five owners send, so lanes do not multiply with gateways. |
| Before or after a request gets its number? | Before, it could still be refused. | After. It is then a request on a slow network, so no rule of order or safety changes. The price is that the gateway must be told how much room is left, so that little waits there. |
| One pool for what? | A shard, a worker or a node. | A worker, since each has a queue of its own. With a window for each shard, 256 shards need either a floor that adds up to seconds, or one so low that a pipeline takes many round trips. |
| What does the pool control? | A total of credits, or a rate. | A rate. A window is the lane's share of it, times its round trip and 100 ms. If the rate is what was just run, the queue is 100 ms at once, and far lanes get as much as near ones. |
| How is the queue measured? | By one-way delays, as in LEDBAT, or by the time in the inbox. | In the inbox. With one-way delays a longer route passes for a queue, and the rate collapses. |

A lane asks after each eighth of its window, so a light load sends one ask for 128 requests.

## What went wrong on the way

- **A whole window went at once, and its credit came back at once.** In the model of
  `credits/tests.rs`, one lane then left the worker idle between bursts, the pool grew, and the queue
  reached 398 ms. With an ask after each eighth of a release, and no spare credit while demand exceeds
  the rate, it stayed under 60 ms.
- **The node's own lane has no round trip and a queue of its own,** so it would take everything. Its ask
  passes through both queues. At first the pool took the least wait of all asks, and the own queue
  grew to 356 ms unseen. Then it took the sum for the own lane, and two long rounds passed for a queue.
  Now it takes the longer of the two queues' least waits.
- **Holding 750 ms of work in the sessions** kept new writes 500 to 900 ms slow for two seconds after a
  surge, and 300 to 450 ms for three more. With 200 ms and a target of 30 ms in place of 50, those were
  about 280 and 230 ms. Both were single runs on a shared machine, and the next section shows that
  this went too far.
- **Denying a busy leader's own gateway all spare room** was meant to give its core to new requests. It
  changed nothing in a surge, and made a death at 85% worse, with 123,254 refusals against 75,677. It is gone.
- **A rate that never fell without a queue** stayed at several times the capacity after 175 lanes had
  asked at once, and a surge then made 860 ms of queue in the model. It now fades, and that is 440 ms.
- **Costly requests wait behind the inbox, where credits do not see them.** A first rule looked at the
  newest answered request, and cheap answers hid a minute of scripts. It also let a reader's scripts
  shut writers out. Now any late answer with a long backlog makes room scarce, readers' requests are
  left out, and senders with little under way pass.

## Results

These are from `onetrip-lab experiment overload` on a quiet machine, with a core for each of five nodes, and
no link-time optimisation. Each is one run. The best rate was 19,834 writes a second, and 18,409 for 0.5.0,
and each release was offered shares of its own. No answer was wrong.

| Story | Credits, with a target of 30 ms and a hold of 200 ms | 0.5.0 |
|---|---|---|
| 1.5 times, share completed and slowest write | 101%, 10.9 s | 124%, 2.6 s |
| 3 times, share completed | 64% and 72% | 83% |
| The same with four connections, through `BATCH`, and with 256 shards and TLS | 88%, 96%, 92% | not run |
| 10 times, all nodes on one core | 114% | not run |
| Death at 70%, refusals and slowest write | 3,327, 5.6 s | none, 1.7 s |
| Death at 85% | 123,254, 24.8 s | 49,402, 9.2 s |
| Restart at 85% | 154,323, 22.1 s | 108,106, 13.5 s |
| A leader at 40% | 112,954, 22.0 s | 85,032, 11.4 s |
| A region is cut off | the others refuse nothing | not run |

So that version was worse than 0.5.0 wherever both ran. We infer two causes. A thread that also reads and
refuses commands has rounds of 20 to 40 ms, which passed for a queue, so the pool shrank and the gateway took
the core. A target of 60 ms gave 77% at three times. And with 200 ms held, a whole deficit fell on the region
with the most, whose commands waited 1.1 s at the median where another's waited 0.4 s. The target is now
100 ms.

That was tried once, on a machine that proved slower and disturbed, so that the same rates were too high for
both releases. All three columns ran side by side.

| Story | Target of 100 ms | With 2 s more of hold as a shortage begins | 0.5.0 |
|---|---|---|---|
| 3 times, share completed | 71% | 52% | 80% |
| Death, refusals and slowest write | 102,394, 30.0 s | 88,559, 21.8 s | 60,270, 13.2 s |

The longer hold showed no clear gain, and was left out. **On nodes of one core, credits still complete fewer
writes in an overload than 0.5.0 did, and drain more slowly.** The next section explains the deaths, but not the surges. The shares count only
writes, and 0.5.0 gave half of its places to repeated writes and dropped reads. It also refused commands
unparsed, and stretched its rounds to 10 ms where they are now 3.3 ms. Each of those is untested.

## Why a death was worse than in 0.5.0

These runs are `onetrip-lab experiment overload --story death --rate 24000 --seconds 3`, so each build was
offered the same 16,800 writes a second. The machine was busy, and others took 4 to 54% of the cores. Runs of
one build therefore differ widely. They were interleaved, but those with both changes had the quieter minutes.

| Build | Refusals in each run | Slowest write in each, in seconds |
|---|---|---|
| 0.5.0 | none in five | 1.8, 4.0, 1.8, 1.9, 1.5 |
| Credits as above | 28,174, 18,389, 58,938, 0, 0, 0 | 8.2, 7.5, 9.4, 4.0, 1.3, 3.5 |
| More held for all the successor's shards | 6,543, 0, 7,243 | 6.3, 3.3, 5.0 |
| No worker set apart | none in two | 3.4, 1.2 |
| That, and no stuck thread replaced | none in three | 3.3, 1.6, 2.0 |
| Both changes, as now | none in five | 1.2, 1.6, 3.3, 1.2, 1.4 |

**The successor's workers were set apart, on a node with one core.** A worker that fills 60% of a core gets a
thread of its own, and the backlog after a death brings that about. A log showed 14 such moves in one run, all
for heat and none for costly requests. The node then had three to five threads on its core. In the three
seconds after it took over, it ran 6,000 to 14,000 writes a second, and 12,000 to 17,000 with no worker apart.
Its profile had the same shape either way, so we do not know just where that time goes. A hot worker now stays
in the rounds if the process has one core. A full node of two or four cores may have the same fault, and was not measured.

**The deficit fell on the busiest region.** In one run the slowest writes were 7.5 s in the dead node's
region and 1.1 s in the smallest, where 0.5.0 had 1.3 and 1.4 s. Only the shards that had been silent could
hold more than 200 ms. The successor's own shards share their credit, so connections stopped at the first
of those, and a pool does not see what waits in sockets. That wait passed the door's 3.5 s, which began a
debt. Now all the shards of a lane that takes over from a silent leader hold 2 s more, fading over 8 s.

These did not help, in one run each:

- One seat in place of two refused 12,158, and 10,737 if no stuck thread was replaced either.
- Rounds of at least 10 ms on a busy node refused 11,521 at a rate of 22,000.
- With neither credits nor rooms, the cluster collapsed at that rate, to between 300 and 5,100 writes a second.

The door, pacing and zstd each had under 4% of the successor's samples by their own functions.

**A threefold surge is still worse than in 0.5.0.** At the same nominal rate it completed 86% with both
changes, 83% without, and 100% on 0.5.0, in one run each. That was not profiled. Release 0.5.0 began lower
and then acknowledged 28,000 to 31,000 writes a second against 20,000 to 24,000, which fits its preferring
repeated writes to reads. Count reads too before comparing again.

## What was not built

- Weighting a lane by how long its gateway's sockets have waited would make the whole cluster first
  come, first served. It is a second integrator in a loop with half a second of delay, and would let
  a returning region's repeats make all others wait. So the region with the largest deficit waits longest.
- The pacing of retries and the bounds on memory stay. Credits bound neither what is parked in a leader,
  nor anything before an upgrade from 0.5.0 is finalized.
- There is no deliberate break, since credits only delay messages and no answer rests on them. With
  `--scarce-credit` each request needs a grant, so a cluster in which any leaked would not settle.
