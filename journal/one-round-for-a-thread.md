# One round for a thread, and where the memory was

The aims were 97 µs a write, no more memory than 0.1.0, and 256 shards for under a tenth more than
32. **None of them is shown to be met.** A write takes about 4% less, caches take 30% less
after a bulk load, and `onetrip init` gives 256 shards though they cost more.

Figures are single runs of `scripts/bench-in-ram` on 14 cores of a virtual machine that was
compiling meanwhile, without link-time optimisation. Runs in turn differed by a fifth, so we ran two
labs side by side where we say so. No answer was wrong. 200,000 writes a second were not tried.

## A worker's round has a price

A node on 32 shared cores has twelve workers, however few threads run them. Each had a request or
two in a round, and made its own batches for four links, the dispatcher and the log. At 35,000
writes a second, twelve workers took 189 µs a write, and then two took 164.

| Option | Outcome |
|---|---|
| Fewer workers | Not taken. They bound the cores that a node can use after a failure. |
| One worker for each running thread, with shards that move | Not built. It would gain the most, but inboxes, parked sessions and places in the stream of records would have to move too. |
| **A thread takes its workers through each part together** | Chosen. It runs all sessions, then all replicas, and hands over one batch of each kind. |

A thread keeps its workers locked until their saves are queued. Otherwise a worker that moved could
answer a repeated write before the first copy's record was on disk. A thread passes over a worker
that another still holds, so a stuck thread stops no other.

| Side by side, at 16,000 writes a second | µs a write | Samples of shard; log; network threads |
|---|---|---|
| Before | 280.8 | 18,436; 3,900; 13,071 |
| After | 270.2 | 17,809; 3,316; 12,357 |
| After, in a second pair | 265.9 | 16,490; 3,123; 11,781 |
| After, with two workers | 244.7 | 14,708; 3,056; 11,558 |

So it wins a third of the difference, where we had guessed half. A pair in turn at 35,000 gave 155.1
before and 152.8 after, on crowded cores whose rounds were long anyway.

## Memory

Sampling the nodes each second showed that **nine tenths of their memory came in the first four
seconds**, while the generator created its players. The allocator had been told never to give any
back, so as to keep its huge pages whole. We tried giving back whole ones after ten seconds. A
standby also cached every key of that load, and now takes a long value only at its second write.

| Side by side, with 350,000 players | Peak, MiB | Settled, MiB | Caches, MB | µs a write | p99 over the floor, ms |
|---|---|---|---|---|---|
| Before | about 8,800 | 8,640 | 1,557 | 240 | 109 |
| With both | about 7,500 | 5,300 | 1,093 | 238 | 195 |

The caches' column is the standbys' gain, and the rest is the allocator's. A second pair had p99 of
109 and 184 ms, and 283 and 292 µs. **So only the standbys' change was kept.** Any thread may be the
one that gives memory back, and we suspect that. [The patch](one-round-for-a-thread-purging.patch)
has a test that expects a default of 16 where the library has 32. Without it, what a large
node has freed stays in the process, even once the node has outgrown its budget.

## 256 shards

At 18,000 writes a second, side by side, 256 shards took 229 µs a write against 191. Idle, they take
640,000 instructions a millisecond over five nodes, which is 5% of the workers' at 100,000 writes a
second. Nearly half is the replicas' ticks, and of all of it an eighth goes on ranking who may lead
next. The rest of the gap is that a round finds each shard's tables cold. We did not run that rate.

We changed the default all the same, since too few shards can never be mended. A config without
`shards` keeps its count, because existing clusters rely on it.

| Three nodes from `onetrip init`, with `memory_mb = 512` | 32 shards | 256 shards |
|---|---|---|
| Bootstrap, s | 0.9 | 1.0 |
| An idle node, MiB | 45 | 52 to 62 |
| All three when idle, in cores | 0.10 | 0.26 |
| A backup of 60,000 keys, s | 0.6 | 0.6 |
| `SET`s a second from `redis-benchmark`, in two runs | 34,000; 15,000 | 18,000; 27,000 |

The last row is mostly noise. Each shard's part of the memory budget is up to eight times smaller,
so a burst on one key is refused sooner. Choose `--shards 32` for a cluster that will stay small.

## What the time is still spent on

At 40,000 writes a second a write took 169 µs before these changes. The shard threads had 54%, the
network threads 32%, the log 7%, and the store's inserts and flushes 3% each.

| In the shard threads, afterwards | Share | The largest single part |
|---|---|---|
| Copying | 9% | Resetting the sandbox, 0.7% |
| The allocator | 5% | Encoding replies, 0.4% |
| Code without symbols, which is mostly Lua | 4% | |
| Tables of cells, claims and conflicts | 4% | The cache, 1.8% |
| Comparing names, and searching trees | 4% | Finding a session, 0.7% |
| Counting references to buffers | 3% | |

With the library calls that it makes, no function of ours has 2%. In a simulated processor a write
and its read miss the nearest cache of instructions 5,400 times, and the 2 MB cache 580 times for
data. So the cost is the length of a path that runs cold, and only longer rounds or fewer steps for
each request would shorten it much. [Trades](cost-of-the-workers.md#other-commands) are unchanged.
