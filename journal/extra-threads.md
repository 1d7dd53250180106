# A thread that comes to lead two shards

## The problem

With forty machines and 64 shards, a node holds eight replicas on four threads. At peak a node of
us-east or us-west leads four of them, one on each thread, and a leader takes under half of a core.
When a node fails, a node of the other region takes its shards. Each of those threads then leads two
shards, one of them with a cold cache and a backlog.

On twenty machines at 300,000 writes/s, which is the same load for each node, we slowed one leading
node's fsyncs to 50 ms. It handed off as it should. But a thread in us-west was then over 90% busy,
on a machine that had cores to spare. The cluster refused 346,000 requests, and writes waited 12 s.
The slow disk by itself would have refused none.

[An earlier trial](failures-at-peak.md#who-should-be-elected) had dismissed a shortage of threads as
a wrong guess. That was on ten machines, where the survivor's network gave out first.

## Options

These are single runs of that fault.

| Option | Refused | Cost with no fault |
|---|---|---|
| Four threads, as before | 346,000 | 150 µs of processor time a write. us-east's median was about 28 ms over the floor |
| A thread for each shard, and a third network thread (`workers = 8`, `io_threads = 3`) | none | 173 µs a write. us-east's median was 46 ms over the floor |
| **Two workers on each thread, one of which moves to an extra thread when they fill it** (db9a43c; at 280,000/s, without link-time optimisation) | none, and the slowest write took 1.1 s | A thread is woken as often as before |

More threads cost so much because each wakes for its own few requests, and sends its own packets.
So the extra thread exists only while it is needed. A third network thread by itself gained nothing
that we could see.

We considered moving single replicas between threads, which would balance any load. But messages
are addressed to a worker's inbox by their shard, so each move would need a handshake with every
sender. A worker that moves with its inbox needs none (`server/src/shards/threads.rs`).

The decision goes by the time that the workers spend *on* a core (`server/src/shards/lending.rs`).
A thread that is behind because it waits for a core would gain nothing from one more thread.
