# Seats and places

## The problem

A user gave `onetrip init` three machines in one region. Each key then had one copy, since a shard has one
voter in each region. `status` said that every shard had "all its replicas", and one lost disk left 31 keys
of 90 answering `TRYAGAIN` for good.

## The options

| Option | What became of it |
|---|---|
| Warn, or refuse | The user still has no way to get three copies, except to invent three regions. |
| Several voters in one region | About 120 places count regions as voters, and each quorum's argument would change. |
| **Split the region into seats, and note that they share a place** | Chosen. The protocol is untouched, and a seat can later be moved to another place. |

Five nodes get three copies and not five, since the count is fixed for life and five cost two thirds more
disk. `--copies 5` is for a cluster that means to grow to five places. The same rule serves two, four and six
regions, which used to be refused. Two nodes keep one copy, with a warning: a third process on one of the
machines would survive the loss of only the other.

## Where a place is kept

| Option | What became of it |
|---|---|
| In the seat's name, as in `us.a` | It needs no new form, but a seat that is half moved is in two places. |
| In each node's config, and its reports | A node that is down has no place, and nothing can check a move before its node runs. |
| A field of `Member` | It changes the form of every map and node file. |
| **In the map's JSON, only where it differs from the region** | Chosen. Existing clusters' text is unchanged, and a renamed region takes its nodes along. |

## An added node cannot know its seat

Our first plan had `init --add` choose the seat with the fewest nodes. But the same folder serves for
`node replace`, which needs the old node's seat, so two replacements in three would have been refused.
The config therefore names only the place, and the node takes its seat from the map when it learns its id.

## What status counts

It takes the voters that can be counted on, groups them by machine or place, and removes the largest groups
first. "Survives" means that a majority is left, as in the promises. With one of three copies down the
answer is none, although `salvage` could still save most of the data after a second loss.

- A follower's own `is_behind` only compares it with the last commit that it heard of, so it is not asked
  while the leader calls the shard whole.
- A voter that is barred does not know it. If the leader has a doubt that no move and no report explains,
  any one voter is taken to be missing.
- Machines are told apart by their peer addresses' hosts. A lab has all its nodes on one loopback address, so
  that one case counts each node as a machine. Nodes behind one proxy count as one machine, which errs low.

## Moving a region

Before, a move was one `node replace` for each node, and then `node place`. That kept the number of nodes,
and nothing checked where the copies ended up.

| Option | What became of it |
|---|---|
| The tool runs those commands in turn | After an interruption it must work out which are left, and the check of places would race with another operator. |
| A plan in the map, which the cluster carries out | It needs a form of its own, and a way to cancel. |
| **One change of the map, which admits all new nodes and drains all others** | Chosen. The map is the plan, so a repeat changes nothing, and the way back is the same command with the old nodes. |

A move is refused only if it adds a copy to a place that then has a majority. Refusing every map with such a
place would also refuse the first move of a cluster that began in one. A copy counts for a place from when its
move begins until its last old node is removed, so two moves at once cannot pass each other.

`onetrip-lab experiment move-regions --rate 2000 --set shards=16` made its seven moves in 49 s on six shared
cores, and refused none of 144,921 requests. Its places are only names, since the lab's delays go by region. An
earlier run had no cores of its own, on a machine with 115 threads waiting. It refused 376 of 78,191, all in its
first 50 s. No answer was wrong in either.
