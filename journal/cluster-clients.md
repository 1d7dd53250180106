# A slot map for stock cluster clients

**Problem.** A request that reaches a node without its shard's replica costs a hop inside the
region. Redis Cluster clients can avoid that if they are told which node has which hash slots.
Shards took slots in turn (`slot % shards`), which would have made a map of 16,384 ranges; now each
shard has one run of them.

**The map is advice.** Any node serves any key, so no node answers MOVED, and a stale map costs only
the hop. That decided the rest:
- Redis addresses are not in the cluster map, where changing one would need a committed write. Each
  node tells its own region's nodes its address four times a second. The same message shows that its
  gateway serves, so one that is paused, stalled or leaving drops out within a second, and one whose
  links close drops out at once.
- INFO and HELLO still say `standalone`. Libraries that detect the mode stay plain, and the cluster
  clients of redis-py 8.1 and go-redis 9.24 work regardless.

**Routing ONCE.** Its key is the third argument, or the fifth for a script. Declaring the third
alone would hash every purchase by its script, and so send them all to one node. So ONCE is marked
`movablekeys`, and COMMAND GETKEYS answers for it. redis-py then asks before each such command,
unless the caller names the node, and go-redis hashes the token unless it is told the key's
position; the examples show both. GETKEYS gives only the first key of a command under ONCE, because
redis-py refuses to send a command whose keys are in several slots. With redis-py the caller should
always name the node: the library puts its question to one node, outside its own retries, and so
never notices when that node has died. Our example failed in this way whenever the question was the
first thing to meet the dead node.

**Old data.** A data folder's shards hold the wrong keys now, so its format number went up. A backup
names keys, not shards, and hidden keys carry their tag, so restoring needed no change. A backup
written by a102b47 is kept in `crates/lab/tests/fixtures`, and a test restores it and repeats its
tokens.

**A side effect.** Keys named `x` and `y` now share a shard of two, which made the simulator's
stories about trades single-shard ones. Their outputs changed, which is how it was noticed. The
stories' names are now given tags that keep them apart.

**What skipping the hop saves.** We ran `scripts/bench-in-ram 20000 5 --nodes-per-region 3 --
--routing any`, and the same with `--routing cluster`, twice in turn. They had 14 cores of a virtual
machine on a crowded host. Those cores were full, so the latencies are mostly queueing, and far
above a quiet machine's.

| | Any node | The slot map's node |
|---|---|---|
| Server CPU for a write and its read, µs | 382 and 358 | 377 and 343 |
| Packets on loopback for a write | 11.1 and 10.1 | 10.5 and 8.4 |
| p50 over the floor in the worst region, ms | 38 and 45 | 24 and 38 |

The slot map won each pair, but its 1 and 4% of CPU are less than the difference between two runs.
At 500 writes/s, three nodes a region had a median only 0.1 to 0.2 ms above that of one node a
region, which has no hop. So on loopback there is little latency to save. On real machines it should
be the round trip inside the region, for two requests in three, which we have not measured.
