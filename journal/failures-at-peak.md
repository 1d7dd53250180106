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

## The second attempt

Twenty machines at 300,000 writes/s have the same load each as forty, at half the price, so we
looked for causes there. [Extra threads](extra-threads.md) and [spare
connections](lossy-links.md#spare-connections) came of it. So did these smaller changes, which were
not measured apart.

- **Gateways keep forwarding to an owner whose only fault is a slow disk.** An owner's work needs no
  disk, and going round it costs conflicts and packets.
- **A record on a slow disk waits for two syncs:** the one under way, and its own. With 50 ms
  fsyncs, eu's p99 was 256 ms and sa's 266, where one sync would have been within their floors.
  Witnesses are now chosen by twice the lag.
- **A node that cannot keep up sheds its shards in half a second**, not two. With half its cores it
  had called itself slow at 2.0 s, and handed off only at 3.3 to 4.0 s. The backlog went on causing
  refusals until 7 s.
- **An owner whose connection comes back is on probation.** The cure
  [above](#an-owner-that-returns-too-soon) applied only to one that had been silent. After a power
  cut the connection ends, and the new one was trusted at once. In the later runs the node's return
  cannot be seen in the plots.
- **A session's replies are kept in blocks.** A backlog is replayed in the order that new requests
  need it, and each insertion into one long queue moved thousands of values. On one machine the
  slowest write after a backlog fell from 2.4 to 1.8 s, in single runs and with other changes too.

### Whether to hand off to eu at all

With extra threads us-west can hold a dead node's shards. Handing them to eu gives it slack again,
but each handoff held writes up for 1 to 2 s, against 0.5 to 0.9 s between the two leading regions.
By our reading that is TCP's slow start on eu's idle links. Replies come in order, so a pause of one
shard shows in every region's p99. We built three rules.

| Rule | For | Against |
|---|---|---|
| Always hand off, over eight seconds (3a29b57) | Slack at once | Four more pauses for each death, on top of the recovery. They last until 12 s after a region is cut off |
| Wait a minute, unless queues are long (9e01218) | Steady 4 s after a node's death, and 6 s after a region's | With a region gone us-west leads everything. On a store that had been used for four minutes it refused 137,000 requests |
| **The same, but hand off while a node leads over three quarters of its shards** (90fe8a8) | As the second for one node. For a region, half the handoffs of the first | Not clearly better than either in the one run of a region's loss |

We chose the third because it leaves the same slack whatever has failed. A reviewer then saw that a
far region which happened to win an election would keep the shard too. It now waits only if it is
free. That last change was tested in the simulator alone.

### Every run on forty machines

We had four sets of machines, A to D, which differed more than the builds do. Each list is of p99 in
the median second, in ms, for us-east, us-west, eu, asia and sa. After a fault it is over the raised
floor, from 10 s on, or 15 s for a lost region, whose lists leave us-east out. No answer was wrong.

| Fault | Set, commit | Before | After | Slowest write, s | Refused |
|---|---|---|---|---|---|
| Power cut | A, 3a29b57 | 60, 23, 28, 36, 20 | 44, 19, 19, 19, 15 | 4.9 | 0 |
| | B, 9e01218 | 121, 65, 83, 69, 78 | 109, 39, 24, 27, 36 | 2.7 | 0 |
| | C, 3a29b57; other shards had elections 33 s later | 46, 62, 64, 31, 52 | 80, 84, 48, 43, 58 | 5.2 | 0.004% |
| | C, 90fe8a8; a host took 3 cores of one machine in eu throughout | 71, 55, 198, 52, 46 | 72, 79, 291, 25, 57 | 7.1 | 0.075% |
| | D, 90fe8a8 | 120, 76, 49, 232, 37 | 96, 37, 29, 62, 31 | 2.7 | 0 |
| The same, with 220,000 writes unordered | A, 3a29b57 | 65, 42, 61, 65, 25 | 82, 23, 26, 25, 15 | 4.7 | 0 |
| | B, 9e01218 | 84, 52, 77, 63, 35 | 100, 42, 61, 29, 33 | 4.4 | 0 |
| us-east is cut off | A, 3a29b57 | 49, 27, 28, 20 | 48, 47, 47, 47 | 3.8 | 0 |
| | C, 3a29b57 | 45, 39, 21, 33 | 58, 66, 50, 48 | 3.1 | 0 |
| | C, 9e01218 | 30, 34, 23, 21 | 71, 36, 24, 39 | 3.8 | 0 |
| | C, 9e01218, on a used store | 36, 38, 27, 26 | 74, 47, 33, 66 | 9.0 | 0.47% |
| | D, 90fe8a8; one machine in asia took twice the processor time of its neighbours, and lost packets | 54, 45, 54, 31 | 46, 44, 143, 40 | 3.8 | 0.001% |

The slow nodes and the stall ran on A and B. Their figures are over the usual floor.

| Fault | Set | Before | From 5 s on | Slowest write, s | Refused |
|---|---|---|---|---|---|
| Half the cores | A | 49, 28, 37, 35, 23 | 69, 43, 37, 71, 31 | 2.1 | 0 |
| | B | 81, 52, 61, 53, 46 | 108, 50, 48, 71, 39 | 3.5 | 6,677, all in the first 5 s |
| Fsyncs of 50 ms | A | the same | 44, 59, 77, 83, 38 | 0.8 | 0 |
| | B | | 80, 66, 81, 91, 43 | 1.2 | 0 |
| A 3 s log stall, meanwhile | A | | 27, 24, 41, 57, 34 | 3.5 | 0 |
| | B | | 68, 42, 85, 65, 64 | 3.5 | 0 |

### What is still short, and why

- **p99 after a power cut follows p99 before it.** Where the machines were quiet, four regions were
  within 20 ms of the raised floor. us-east was not within 30 even before the fault. Its
  machines send the most, their network drops packets in bursts, and a lost packet costs a round
  trip. Followers that relayed the log would halve what it takes of those bytes. We have not built
  that.
- **A backlog takes 6 to 11 s to replay** beside the live load, and most new requests need one of
  its writes first. Listing the witnesses also takes 0.7 s longer than usual.
- **A slow disk raises p99 by up to 50 ms**, because its region has no other copy of those shards.
  A write must then wait for that disk or for the next region, and every connection sends such
  writes. The rise is that of the floor itself. A second copy in each region would remove it.
- **The heal of a stall** raises p99 by 100 to 400 ms in its worst second, [as
  before](stalls.md#the-heal-at-peak-on-real-machines).
- **Taking shards back** holds eu's and asia's writes up for 0.6 to 0.9 s. We did not find why those
  two regions suffer most.
- **With every refused write repeated, an overload cannot end in 5 s.** On five machines, 10 s at
  twice the best rate left 1.25 million writes to repeat, and those took 19 s of all spare capacity.
  Without repeats the cluster was back at the floor after 4 s.
