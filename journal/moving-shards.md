# The cluster map, and moving shards

**Who decides.** The map only wishes; each shard's log says who its voters are. So the map needs no
consensus group of its own: changes are a compare-and-set on a hidden key in the store, and gossip
spreads the result. Nothing about a move is saved anywhere but in the shard. The new owner makes an
empty replica and asks to join, so there is no coordinator to lose, and an interrupted move carries
on by itself.

**Runs, not rounds.** Each node gets a run of neighbouring shards. Dealt out in turn
(`shard % nodes`), they would line up with the choice of worker thread (`shard % workers`), and
leave half of a node's threads idle. At first node *i* of one region also shared all its shards with
node *i* of the others, for larger batches. Now each region deals its runs differently, so that a
dead node's load falls on many.

**Heartbeats go from all to all**, twice a second. That is quadratic, but the target is forty nodes.
Sixty nodes on one machine (`onetrip-lab up --nodes-per-region 12`, CPU from `/proc` over 10 idle
seconds) first used 1.7% of a core at the median and 2.4% at most, and now use 3.2 and 4.7%. Two
thirds of that is the network thread's wake-ups, and 32 shards instead of 96 made no difference.
Putting the links' timers on a grid was followed by a slightly better run, but we could not see it
in the number of wake-ups. Fewer heartbeats between nodes that share no shard would be the next
thing to try. `status` and `verify` ride the same links rather than dialling each node, and took 0.2
s and 1.0 s there.

## How fast to move

A node takes over one shard at a time from live neighbours, and a small one takes under 2 s. Shards
whose node is dead or wiped are short of a copy, so they go 16 at a time. There was once a rest
between moves, since each disturbed its shard's writes; [membership.md](membership.md) says how that
went away.

**How many shards.** 32 spread evenly over eight nodes, but at 600,000 writes/s each would need 70%
of a thread on its leader, and a node could use only four threads. More shards make every batch
smaller, which a small cluster pays for. So the default is eight for each bootstrap node of the
largest region, and at least 32. That is arithmetic, from 37 µs a write; we did not compare counts.

## Stopping

On SIGTERM a node announces that it is leaving, waits until it leads nothing and then three more
round trips for witnesses to be renamed, and only then drains its gateway. By hand, with 100
closed-loop clients in each other region, the node that led all 32 shards exited after 0.9 s, and
the slowest write took 382 to 473 ms by region, about 300 ms above the floor.

Stopping eu, a mere witness, also cost every region a pause of about 280 ms, just as the process
exited. We blamed the store's final flush on the shared disk, wrongly: it was the same on a RAM
disk, and after SIGKILL. It comes a second or so after the region is known to be gone, when
placement moves the leaders to the region that is now best.
