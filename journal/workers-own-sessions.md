# One worker owns a shard's replica and its sessions

This is step 1 of [the new data path](new-data-path.md), and what 256 shards cost after it. All
times were taken on a machine that was compiling and testing meanwhile, in builds without link-time
optimisation. They are good for shares and for rough ratios only.

## The problem

A node's sessions with a shard were behind a lock, which the gateway, every link's reader and a
timer all took. Each command read the clock, and a request to the node's own replica was encoded,
queued on a link and decoded. A worker looked at all its shards twice in a round. The simulator had
its own copy of all this routing, so it never ran the real one.

The copy had drifted. It refused a command at once while the date was unknown, where the real driver
holds it, and a test had come to expect the refusal.

## What was built

`protocol::worker::Worker` has no IO, and owns the replicas and sessions of some shards. It keeps a
list of the replicas that were stepped and a tree of those that are due, and a round flushes only
those. All its shards share one outbox, which is emptied after each step.

`protocol::dispatcher::Dispatcher` dates and stamps commands, and has the coordinator of
transactions. A network thread hands it all the commands of one pass under one lock, with one
reading of the clock. Workers answer plain commands themselves, so those never come back through it.

The server and the simulator drive both. In the simulator a gateway has two workers, which now and
then fall behind, so orders and news are late there too. Its gateways are still machines of their
own, so that each can fail apart from any replica. **The short way between a node's sessions and its
own replicas, and the parking of sessions, are therefore not simulated.** Only tests with real
threads cover them.

## Keeping a line in order across threads

A transaction must stay behind its connection's plain commands on the same tag. The coordinator used
to lock the shard and ask.

| Option | Cost to a plain command | Outcome |
|---|---|---|
| Each gateway thread counts its unanswered commands by line, as the plan had it | Two updates of a hash table | Not built. A write that was answered with `UNKNOWN` is still in its session, and the count would miss it. |
| A shared table of counters, by a hash of the line | Two atomic updates | Not built. With tens of thousands of commands under way, it either collides or misses the cache. |
| The coordinator asks the worker, behind the commands in question, and takes the line for busy until it hears | None | Chosen. A transaction waits about one round more. It is told as soon as its line is free, where it could wait for a tick before. |

The breaks `BusyLineIsNotWatched` and `PassedOnIsNotWatched` guard this. Only the first job of a
line asks. If every job did, a pipeline's later questions would keep its first job waiting.

## Two things that the plan missed

**A stuck worker would have stopped its node's gateway.** A leader sometimes reads the disk on its
worker's thread. If the disk hangs then, the sessions on that thread hang too, and their commands
would not even time out. So a worker parks its sessions while it steps replicas, and another thread
runs them once the worker has begun no round for 150 ms. That costs two uncontended locks a round.

**A small portion of commands hid an overload from admission.** A round first took 1,024 commands,
about as many as a replica runs in one. A flood of reads then queued in the inbox, where nothing is
refused and writers wait behind it. A test of readers' limits noticed that nobody was refused any
more. A round now takes 16,384.

## What it gained

**The step's gain by itself is not known.** Its first commit, which still handed over each command
alone and had three pacers, took 270 and 283 µs a write beside 0.2.0's 234 and 237. The two ran at
once, at 20,000 writes/s each, on overloaded cores. But only the new build was incremental, and it
calls tiny functions that the old one inlines. So the step may or may not have cost time by itself.
It was meant to make the later ones possible.

In two later profiles, the functions of the worker, its inbox, the dispatcher and the driver had 3.3
and 4.1% of the samples. That leaves out decoding, copying and allocation, so it cannot be set
beside the plan's 11%. The plan's aim of 2 µs is not reached.

## 256 shards

The target was 10% more than 32 shards, and **it was missed**, so `onetrip init` keeps its default.

| Five nodes together | 32 shards | 256 shards |
|---|---|---|
| Idle, with the worker alone, in ms of processor time a second | 310 | 1,042 |
| Idle, with one pacer and the change to placement below | 251 | 695 |
| At 40,000 writes/s, before the stream of records, in µs a write | 198 | 235 |

Each figure is one run. Nothing was measured at 100,000 writes/s, where the fixed costs weigh less.

Ranking the regions for the lead and for each home's witnesses led the idle profile, since every
leader did it at every tick. A leader that is in its place now ranks again only when health,
distances, voters or settings change, and otherwise once a second.

What is left when idle is flat, and is about 2 ms a second for each shard. In that second a shard
has 100 ticks of replicas, as many of sessions, 80 messages for heartbeats, two scans of its ledger
and about one entry for its cutoff. To come within 10% all of these would have to stop. Shards would
have to sleep, with the nodes' heartbeats standing in for Raft's, and a sleeping shard's first read
would wait for the log. That was not tried.

Under load, most of the difference was in the workers, and was spread over many functions. The
largest were the lookups in each shard's tables of sessions. The log and the store's flushes also
cost more, since entries and batches are smaller.
