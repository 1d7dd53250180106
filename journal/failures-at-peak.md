# Losing a leader, a disk or half the cores at peak

[placement.md](placement.md) has how leaders move, and [overload.md](overload.md) how load is shed.
Both had been proven in the simulator and on one machine. This is what real machines showed beyond
that. Latencies are of players' writes, in ms over the floor.

## The first rehearsal

Ten 8-core machines at 150,000 writes/s, which is the load for each node that forty have at 600,000.
No answer was wrong, but every fault was far worse than in the lab.

| Fault | What happened | After the changes below, at 135,000/s on a build without link-time optimisation |
|---|---|---|
| A leading node loses power | 30 s of overload, with up to 14% of requests refused. Shards were passed from one overloaded node to the next | Slowest write 2.1 s, nothing refused, steady from the third second |
| A leading node's fsyncs take 50 ms | Elections in place of a handoff, and every region 4 s late for 10 s | A handoff after 1.8 s. p99 under 400 meanwhile |
| A leading node loses half its cores | It went on leading for the whole 20 s, and p99 grew to seconds | A handoff after 1.9 s |

The first run had the power cut follow the slow disk closely, so its figure is for one fault on top
of another.

## A new leader had half its capacity

Its warming threads took a whole core, and waited for six more. A shard's thread used to read the
store's files itself until one read reached the disk, and then sent every miss of RocksDB's cache to
those threads for 2 s. These machines' kernels take back page cache that has lain idle, so a
follower's files are always partly on disk, and the 2 s never ended. By the kernel's count of pages
read back, about nine in ten of the requests that went the long way had been in memory. The lab runs
on a RAM disk or on files that are seconds old, so it could not show this.

| Option | Verdict |
|---|---|
| Distrust the page cache for a time in proportion to the read that waited | With one read in ten from disk, it would still be distrusted nearly always. |
| Followers keep the leader's cache of cells up to date | Costs every follower on every write, and a player's home is written once, so it would still miss. |
| Read the newest files ahead on becoming leader | Helps only while the store fits in memory. |
| **Ask the kernel to refuse a read that would wait** (`RWF_NOWAIT`) | Built. It is exact, and has no constant. RocksDB has no option for it, so the program supplies the `pread` that RocksDB calls (`storage/src/store/page_cache.rs`). |

The first three were weighed and not built.

## A slow fsync limited the log to 20 MB a second

Each megabyte had an fsync of its own, and a leader at this load logs over 100 MB a second. The
log's queue filled, the shards' threads blocked on it, and so they missed their heartbeats before
the node had judged itself slow. Batches now grow with the time that an fsync takes. A thread whose
disk is behind takes only control messages, and no longer blocks.

## A machine with no idle core looked well

A node judged its cores by how long requests waited in the shards' inboxes. With four cores, the
queues were in the sockets and in the kernel's network, where we time nothing. It now also takes the
share of the machine that is left idle as evidence, by the usual formula for a queue's wait.

## Who should be elected

A dead node's shards are assigned to eu, since without that node's replicas eu is within every
region's floor, and it leads nothing. So eu also campaigned first. On ten machines at 140,000
writes/s, with a node that fell silent and closed no link, that was slow. eu is a witness for only
two homes of five. It had to fetch three records in four, over connections that had been idle, and
began to replay 2.1 to 2.8 s after the death. us-west is a witness for every home.

| One run each | Slowest write | Refused | With 190,000 writes unordered: slowest | Refused |
|---|---|---|---|---|
| eu first | 5.3 s | 27,000, at the node's return | 10 s | 83,000 |
| eu first, with a thread for each shard | 7.4 s | 2,100 | 11 s | 80,000 |
| **us-west first, and a handoff to eu afterwards** (cbb89c3) | 5.1 s | none | 4.8 s | none |
| The same, with a window four times as large | | | 4.9 s | none |

us-west began to replay 0.9 to 1.1 s after the death, or 1.6 s with the backlog. The first column
did not improve, because on ten machines us-east's one survivor takes twice a node's usual load, and
its network loses packets. The price is a second pause for each shard, when it is handed off.

**A wrong guess:** that a stand-in is short of threads, since it leads two shards on one. A thread
for each shard did not help, and costs 10 to 15% more processor time all day.

## An owner that returns too soon

When the node came back, its region's writes waited 0.8 to 2.4 s. The other gateways trust an owner
again once it has answered five checks, and it answered as soon as it had started.

We first took that for TCP's slow start on its new links, and brought its shards back one after
another. The first shard still waited 1.2 s, though the others no longer did. By our reading the
owner had not yet heard from any leader, so now it answers no check until it has (56c09de).

## Surges, on five machines

- **Load that triples in 10 s**, from 25,000 to 75,000 writes/s, all from new players (`--influx
  5..15`): nothing was refused, and the slowest write took 345 ms.
- **225,000 writes/s for 10 s** (`--surge 5..15 --surge-factor 3`), where 120,000 is the most that
  we saw held: 143,000 a second were completed. Latency was back at the floor 13 s after the surge,
  and not 5. The generator repeats every refused write, so the cluster went on completing 110,000 to
  170,000 a second until those were done. [overload.md](overload.md) has the ways of shedding that
  we tried.

## Forty machines

These are single runs at 600,000 writes/s, at 56c09de. [docs/results.md](../docs/results.md) has the
figures and plots. With no fault, p99 in the median second was already 61 to 143 ms over the floor
([data-path.md](data-path.md#forty-machines)), so no target that is set against the floor could be
met.

**A power cut.** Nothing was refused. us-west served 1.3 s after the cut, and the writes of that
time waited 2.8 s at most. But then it handed all four shards to one node in eu within 0.6 s. That
node's links for the log had been idle, and lost packets as they sped up. Its commits lagged for
nine seconds, and writes that needed the log waited up to 7 s. When the dead node returned, its
region's slowest write took 1.1 s, so the changes above have not cured that.

Handoffs to a stand-in are now spread over eight seconds. In one run of that, writes waited at most
3.1 s after them. The same run showed a second mistake. We had let eu campaign first if us-west was
full, and it happened to be for two shards. Those were served after 2.7 and 3.1 s, against 0.9 s for
the other two, and their writes waited 6.6 s. So us-west now always goes first (b29b8c2). **The two
changes together have not been run on real machines.**

**With 200,000 writes not yet in the log**, the slowest write took 4.6 s and nothing was refused.
Before, it had been 8 to 16 s. Replay took 6 to 12 s, on threads that each lead another shard too.

**us-east is cut off.** The other regions' slowest write took 4.1 s, and they were steady from the
seventh second.

**Half the cores.** The node called itself slow after 2.5 s, and had handed off by 4 s. But it is
still the owner of eight shards for its region, and a gateway. us-east's p99 stayed 62 ms higher,
and about 21,000 requests were refused in the first five seconds. **Slow fsyncs** refused nothing.
The node handed off within 4 s, but it still has its region's only copy of those shards, so us-east
must wait for it or for a further witness.

**A 3 s log stall** was run once, with three network threads. It left four regions' p99 as it was,
until [the heal](stalls.md#the-heal-at-peak-on-real-machines). In us-east it rose to 3.2 s. We
believe that the cause is the one node whose links were losing packets. A congested link is [spared
the copies for witnesses](lossy-links.md), so its writes need the log, and each holds up its
connection until the stall ends. A scenario showed that one lost copy did keep a write waiting for
the whole stall. Now the client sends the copies again once a write is 0.7 s old. That bounds the
wait, but does not bring it near the target. It has not been run on real machines, so the cause is
not proven.

An earlier stall was spoiled by our way of making it. After two minutes the links for heartbeats had
sent enough to pass for the log's, so they were cut too.
