# Sets and sorted sets

## The problem

A leaderboard has a million members and takes thousands of increments a second. Every cell that a
write changes is logged, sent to four other regions and stored five times, so changing one member
must change few bytes. A rank must not count the members before it. And no request may hold a
shard's thread for 100 ms, or answer differently when a new leader replays it.

## The layout

Each member has a cell that holds its score, which answers ZSCORE and tells the change feed what
happened. The order is kept in a B+ tree whose branches count the members below each child. All of
these are field cells of the key, so locks, backups and the deletion of large values needed almost
nothing new.

Two layouts were ruled out without being built:

- **A cell for each (score, member), read by walking the store**, with counts beside it. It logs the
  fewest bytes. But each increment leaves a tombstone at the top of the board, where every reader
  starts. A walk passes tombstones unseen at about 0.5 ms a thousand ([budgets.md](budgets.md)), so
  one minute of 5,000 increments a second could add 150 ms to a top hundred. So every node is read
  by name.
- **A skip list**, as in Redis. With a cell for each member's tower, a rank reads some forty cells
  where the tree reads eleven.

The rest were measured with `cargo run --release --example collection_cost`, on a million members of
14 bytes. "Far" is a ZADD that moves a member anywhere, and "near" a ZINCRBY that moves it up to 100
places. Bytes include the cells' names. Times were within the noise of a busy machine.

| Leaf, in bytes | Children | Far: cells, bytes logged | Near: cells, bytes logged | Cells read for a rank | For a top hundred |
|---|---|---|---|---|---|
| 320, with counts inside the branch | 48 | 9.2, about 2,300 | 4.3, about 830 | 6 | 14 |
| 1,024 | 128 | 7.0, 2,027 | 3.7, 1,316 | 9 | 10 |
| 480 | 48 | 9.1, 1,079 | 4.1, 698 | 11 | 16 |
| **320** | **48** | **9.2, 927** | **4.3, 532** | **11** | **18** |
| 320 | 16 | 11.7, 790 | 4.9, 509 | 13 | 20 |
| 160 | 24 | 11.4, 648 | 5.5, 360 | 13 | 32 |

The first row was emulated, by logging a branch's separators whenever its counts changed: 2,429 and
854 bytes, less the second cell's name. Its cells are worked out, not measured. Giving the counts a
cell of their own is the one large gain. Below 320 bytes and 48 children, each 150 bytes saved cost
about one more cell, and a cell takes 7 µs on each of five replicas. Leaves also stay under the 512
bytes from which the store moves values to files of their own. A member takes 74 bytes in all.

## Cursors

Clients keep a cursor in a 64-bit number, and ZSCAN must find a member whose score changes during
the scan. So the cursor can be neither a name nor a score.

- **Remember places in the gateway**, as SCAN does. That fails in scripts, in MULTI and after a
  change of node.
- **Name member cells by a hash, and walk them.** That is a walk over tombstones again.
- **A dense array, filled from its end on removal.** Removing one member would rewrite another's
  cell, which the feed would report.
- **A second tree, by serial number** (built). It is the same code, and an increment never touches
  it. It is also a set's only tree, and gives SPOP a uniform choice. The price is paid when members
  come and go: a ZREM logs 1,026 bytes, about half of them for this tree.

## Across shards

A hash travels with the fields that the request names, and a miss costs another attempt. A tree
would miss once for each level.

- **Send the whole collection.** Done up to 12 kB, when the calls are unknown.
- **Always decide on the large collection's shard.** The busiest key's shard decides already, but a
  weekly and an all-time board are two large keys.
- **Rehearse** (built). The shard that locks a collection runs the request's calls on it, and sends
  the cells that they read. A MULTI of a wallet's INCR, two ZINCRBYs and a ZREVRANK on 100,000
  members takes one attempt and carries under 8 kB. A script takes two attempts, since the first
  finds out its calls (`only_the_paths_that_a_request_needs_travel_between_shards`).

Reading redis-rank's scripts showed a hole. To list a player's neighbours, it asks for a rank and
then for the ranks around it. On a busy board that rank has moved by the next attempt, so every
attempt would miss. A learned range of ranks now brings 1,000 members on each side. A script that
lists fixed ranks of a busy board, and looks those players up in a third shard, can still run out of
attempts.

## Costly requests

Decoding and encoding nodes count as steps, so the limits are the same on replay, and random choices
come from the request's seed. The first prices were too low. On a busy machine, `worst_requests` saw
ZINTERCARD of 4 KiB members hold the thread for 170 ms, and the fuzzer found a ZADD of 100 ms. Nodes
and members are now charged by their bytes too, which took the first to 49 ms.

Deleting a sorted set through which 600,000 members had passed held the thread for 133 ms. That was
the sweep, walking over their tombstones. It now pauses among them. That made a second fault plain:
replacing a key sent the sweep back to that key's first generation, so with pauses a destination of
frequent ZUNIONSTOREs would never have been swept. A key now keeps its place.

With these changes, the longest hold of any single request on collections was 32 ms at a load
average of about 30, and that deletion took 2 ms. An HMGET of 18,000 fields took 69 ms in the same
run. On a machine so busy that the HMGET took 111 ms, the worst of them took 117 ms.

ZREMRANGEBYRANK of all but the top of a large board would be refused if it removed members one by
one. It starts a new generation with those that stay.

What is still short:
- RENAME, COPY and the STORE commands write every member again, so they stop at 11,000 to 14,000. A
  cell's name contains its key, and the two keys may be in different shards.
- While one connection pipelines 20,000 ZINCRBYs, another's GET on the same thread waited 0.8 to 1.1
  s on a busy machine, and 0.2 s on a quieter one. A pipeline of short scripts does the same, so it
  is not the collections' doing.

## The leaderboard's latency

`onetrip-lab experiment leaderboard --seconds 10` allows p99 to be 15 ms over a round trip and a
hop. It ran twice on a RAM disk, on a virtual machine with a crowded host. As it came, p50 was 26 to
28 ms over and p99 157 to 192, while the host took away 19% of the machine's time. Under
`scripts/on-awake-cores 12`, p50 was 3.5 to 3.9 ms over and p99 13.4 to 15.7. So the increments take
the path that they should, and most of the first run's excess was the host's. The rest of the tail
is not traced: on awake cores of the same host, the reference workload at only 500 writes/s had a
p99 of 11 to 22 ms over its floor.
