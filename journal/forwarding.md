# One session for each shard in each region

## The problem

A client session's writes to a key follow each other, but writes of two sessions conflict, and every
gateway had a session of its own. Behind a load balancer, a player's writes reach different
gateways. So the player conflicted with itself, and had to wait for the log. With three nodes a
region and the log stalled for 3 s, p99 went to 3 s ([the baseline](data-path-baseline.md)). Even
with no stall, us-west's p99 was 62 ms over its floor. And since every gateway talked to every
replica, a node of forty had 39 busy links.

## What was built

The node that holds a region's replica of a shard is the shard's **owner** there. The region's other
gateways forward their requests to it, and it runs them in its session (`protocol/src/forwarding/`).
A node's long links now go only to the nodes that it shares shards with. `assignment.rs` keeps those
to at most two a region.

The hard part is an owner that dies or pauses while it holds a write. The write may have reached a
witness, so it may still run. It must not run twice, be called refused, or land behind a command
that the same connection pipelined after it.

| Option | Verdict |
|---|---|
| The write has only the owner's identity. When the owner is lost, the gateway has its session closed in the log, and then learns from the log which writes ran. | Rejected on paper. The region waits for a close and a barrier, which is two round trips after the loss is noticed, and for ever while the log is stalled. The close also fails every other gateway's writes in that session, so one gateway's wrong suspicion hurts all. |
| The same, but answer `UNKNOWN` and let the caller repeat under ONCE. | Rejected. A rolling restart would fail writes that it does not fail today, and pipelines without ONCE could be overtaken by an owner that wakes. |
| The gateway keeps its session, and the owner only wraps each write in an envelope that orders it. | Rejected on paper. The gateway would collect the witnesses' answers itself, so it saves no links. |
| A deputy owner, to whom all gateways move together. | Not needed for safety, and it needs agreement among the gateways. Without it, players of one shard see false conflicts only while its owner is down. |
| Witnesses accept conflicting writes and report their order, as in SwiftPaxos. | Not built. It cures the conflicts but saves no packets, and needs a new recovery rule. |
| **The write carries a second identity, its origin, that belongs to the gateway.** | Chosen. The leader runs no origin twice and none out of turn, so any number of copies are safe. The gateway takes a write back into its own session whenever it likes, and waits for nobody. |

The price is about 25 bytes in each forwarded request, and a second small record in the log.

Because taking back is always safe, suspicion can be quick: a gateway takes its requests back as
soon as the owner's connection ends, or after 400 ms of silence. It also avoids an owner that says
it is slow.

**Where the session runs.** The plan was to run it on the replica's own thread. It runs on the
network threads instead. A leader's thread is the scarcest one, and is held for up to 100 ms by a
costly script, which would have held up the region's requests to other shards' leaders too. This was
reasoning, and the other way was not measured.

**Transactions' steps are not forwarded.** They conflict with other sessions by design, and their
gateway must see each through.

## What the checks found

The model (`model/src/forwarding.rs`) came first: 18.2 million states with five copies under way,
and five deliberate breaks that it catches. It showed two things that I had not expected.

- A gateway's watermark ("all below this are finished") cannot serve as proof that a predecessor
  ran, because the predecessor may have been refused.
- The watermark must stand still during replay. It is moved by writes on other keys, which replay
  may reorder, so a completed write could be skipped.

The simulator then found two livelocks, both in long pipelines that had been taken back. In seed 557
the copies were sent again out of order, and each was turned away for want of its predecessor. In
seed 3530 they were in order, but so many that the leader had no room for the first. Copies are now
sent in order, within a window that halves when one does not run.

## What it costs elsewhere

A read that is pipelined before a write of the same key is logged, since a repeat of it could
otherwise see that write. A gateway's own session logs such a read too, but there the plain answer
may still win the race. A forwarded one waited for the logged copy, until that [turned out to stall
busy connections](pacing-once.md#four-connections-a-region).

The measurements are in [data-path.md](data-path.md).

## Stalls, light load and lost owners, on a crowded host

These runs had default settings and a RAM disk, on a 32-core virtual machine whose host took away 20
to 55% of its time. Rows marked *awake* ran under `scripts/on-awake-cores`, which cures that at
light load only. Each is one run, and every answer was right. Five figures are ms from us-east,
us-west, eu, asia and sa.

| What | Command | Measured | Before this design |
|---|---|---|---|
| p50 over the floor at 500 writes/s, one node a region, *awake* | `scripts/bench-in-ram 500 4` | 1.6, 1.4, 1.4, 1.8, 1.3 | 1.3 to 1.5, for plain writes |
| The same with three nodes a region, *awake* | with `--nodes-per-region 3` | 1.8, 1.6, 1.6, 1.9, 1.5; 18 to 22 when not awake | |
| The slowest write after the leaders are killed | `experiment leader-death --rate 2000` | 632, 611, 784, 758, 776 | 803 to 993, at 50,000/s |
| The same when they fall silent | `experiment leader-silence --rate 2000` | -, 1,055, 1,254, 1,275, 1,284 | 1,180 to 1,382, at 35,000/s |
| A quiet trade's p50, leaders in us-east, *awake* | `experiment trades --rate 100 --seconds 4` | 93, 153, 153, 163, 183 | |
| Its p99 | the same | 98, 155, 165, 168, 185 | 185, 305, 306, 327, 355, at 2,000/s |

**The stall's target was not shown here.** Three runs of `experiment stall` came to an end. In the
best, on 22 awake cores, 85 to 92% of writes were answered within 50 ms of the floor during the
stall, where 98% are wanted. But p99 was already 107 to 121 ms over the floor before the stall, and
the lab's own proxies were 20 ms late. The collapse of the old design is gone: writes' p99 in the
stall was 176, 194, 238, 239 and 256 ms, lower than before it, where it used to be 3,000.

**Losing an owner.** `experiment owner-paused owner-killed owner-drained --rate 4000` sends
pipelines of four through the victim's neighbours. The target is that the region writes again within
2 s. Other jobs kept the machine nearly full meanwhile. Each figure is the slowest write in ms, with
its round trip.

| The owner is | It leads nothing: its own region | It leads its shards too: the worst region |
|---|---|---|
| paused for 3 s | 775 | 1,471 |
| killed | 719 | 1,479 |
| drained | 1,634; 1,910 in a shorter run | **2,261** |

The last figure misses. The machine was 99% busy in that run, and regions that had no part in the
first drain saw writes of up to 1,840 ms too. The second drain outlasted the load. To tell the
machine's part, we ran the drains once more with no other job, on 12 awake cores. The two figures
were then 330 and 316.

Order and single application under these faults are checked by
`pipelines_apply_once_and_in_order_while_their_owner_is_paused_killed_stopped_and_drained`.
