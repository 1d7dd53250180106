# Balancing within a region

## The problem

Only the numbers of shards were evened out. A node that held the busy ones stayed busy until an operator
read `onetrip top` and moved some by hand.

## What to measure

| Option | What became of it |
|---|---|
| Each node's processor time | It says nothing of which shard to move. A node that is slow sheds its leaders, then looks idle, and would be given the busiest shards. |
| Each shard's work in that region, as leader or follower | It has the same feedback, since a move can change the leader. |
| **Each shard's requests, and the time of its costly ones, counted alike in every region** | Chosen. `onetrip top` samples it already. No move changes it, so every step lowers the sum of the squares of the loads, and none can lead back. |

At first we counted the running time of every request. On two crowded cores the same `INCR` took from 44 to
1,809 µs, by shard, so the estimate was mostly noise. The true spread stuck at 0.56, and after five minutes at 0.33.

The price is that it does not see a slow machine, nor a node that leads more than its share. Placement of
leaders deals with those.

## What to move

Moving busy shards away one by one would leave the receiver with up to half as much data again, and its
memory divided among more shards. So nodes exchange a busy shard for a quiet one. That copies twice as much,
but disks stay even, and a later `node add` finds nothing to undo. A shard moves alone only to a node that has
fewer. One shard that is busier than all the rest of a node's is beyond help, and moves nothing.

## How slowly

The spread must be over a quarter at five looks in a row, 15 s apart. A region then takes one exchange for each
32 shards, waits until every shard is whole, and goes on until the spread is under 0.15. With one exchange at a
time, two nodes with 256 shards would need up to 64 rounds, which is over ten minutes.

An operator's move pins its shard, in the map's JSON. The earlier release would drop that, so nothing moves by
itself until the upgrade is finalized.

## Measured

Three regions of four nodes had 64 shards, on three shared cores, with 2,400 `INCR` a second and the default
setting. One node's shards were three times as busy as the others', which put it at 2.02 times the mean.

| Seconds | 62 | 77 | 92 | 108 | 140 | 253 |
|---|---|---|---|---|---|---|
| The spread in its region | 1.38 | 1.04 | 0.76 | 0.45 | 0.08 | 0.08 |
| Moves so far, in all regions | 0 | 12 | 24 | 34 | 46 | 46 |

No shard moved twice, and all 389,800 writes were answered rightly. The shards were tiny, so large ones add the
time of their copies. On two cores that were also compiling, the cluster could not keep up, and nothing moved.
