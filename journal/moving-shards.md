# The cluster map, and moving shards

**Who decides.** The map only wishes; each shard's log says who its voters are. So the map needs no consensus group of its
own: changes are a compare-and-set on a hidden key in the store, and gossip spreads the result. Nothing about a move is saved
anywhere but in the shard. The new owner makes an empty replica and knocks, so there is no coordinator to lose, and an
interrupted move carries on by itself.

**Runs, not rounds.** Each node gets a run of neighbouring shards. Dealt out in turn (`shard % nodes`), they would line up with
the choice of worker thread (`shard % workers`), and leave half of a node's threads idle. With runs, node *i* of one region also
shares all its shards with node *i* of the others, so batches are larger.

**Heartbeats go from all to all**, twice a second. That is quadratic, but the target is forty nodes. Sixty nodes on one
machine (`onetrip-lab up --nodes-per-region 12`, 32 shards, CPU from `/proc` over 10 idle seconds) used 1.7% of a core at the
median and 2.4% at most. `status` and `verify` ride the same links rather than dialling each node, and took 0.2 s and 1.0 s there.

## How fast to move

The aim is under 25 ms more at p99. The first guess was that one move at a time would be enough: one shard of 32, off the
fast path for 0.4 s. It was not. Small shards move about one a second, so some shard is nearly always disturbed, and that is 3% of the
writes; in the leaders' region each move is a hand-over too. Hence a rest after each move, `move_rest_ms`. Real shards take
minutes to copy, so it costs them nothing.

`onetrip-lab experiment add-node --rate 2000` moves 16 shards in the leaders' region. These two runs were made side by side, with
data on a RAM disk, **on a machine that other work kept fully busy**, as the p99 before the move shows (the floor is 90 to 175 ms):

| p99, ms | took | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|---|
| no rest: before | | 184 | 218 | 292 | 309 | 244 |
| no rest: moving | 20 s | 513 | 431 | 610 | 665 | 473 |
| 3 s rest: before | | 187 | 234 | 264 | 333 | 266 |
| 3 s rest: moving | 64 s | 288 | 310 | 380 | 453 | 337 |

The rest cut the rise to about a third, but **the target was missed**, and this noise can't tell how much of what is left is
ours. It needs repeating on a quiet machine, at half of peak load. Nothing was lost or wrong in any run.

Shards whose node is dead or wiped are short of a copy, so they go 16 at a time with no rest. `replace-node` rebuilt 32 small
shards in 6 s; its p99 was as noisy, and no higher than before.

## Stopping

On SIGTERM a node announces that it is leaving, waits until it leads nothing and then three more round trips for witnesses to
be renamed, and only then drains its gateway. By hand, with 100 closed-loop clients in each other region, the node that led all 32
shards exited after 0.9 s, and the slowest write took 382 to 473 ms by region, about 300 ms above the floor.

Stopping eu, a mere witness, also cost every region a pause of about 280 ms, just as the process exited. We blamed the store's
final flush on the shared disk, wrongly: it was the same on a RAM disk, and after SIGKILL. It comes a second or so after the region is
known to be gone, when placement moves the leaders to the region that is now best.
