# What broke the leader on real machines

All figures: five servers of 8 cores on separate virtual machines with the five-region delays, one
of them leading all 32 shards, the reference workload at 50,000 writes/s offered. Single runs of 15
to 20 s. These machines are noisy, and their network is tunnelled in software, so trust the large
ratios only.

| | writes/s done | CPU a write, µs | WAN bytes a write | refused |
|---|---|---|---|---|
| Raft's own flow control | 14,500 | 690 | 12,800 | most |
| bytes in flight bounded (95f304f) | 43,900 | 263 | 3,900 | 12% |
| and the leader's cache | 50,000 | 219 | 3,900 | none |

## 1. A burst became a lasting collapse

The profile of the leader's shard threads was three fifths copying and checksumming, in raft-engine,
which a leader should never read. Creating the players at full speed had overflowed the log link.
Raft answered each loss by sending everything again from the follower's last match, for 32 shards at
once, which overflowed it again. By then those entries were out of memory, and raft-engine reads a
whole group commit to return one entry. The WAN bytes, three times what the writes need, were the
repeats. Loopback had hidden all of it.

Raft's window counts messages, and ours run from one write to 256 KB, so no count is right.

- *Adjust the count as we go.* It can't be exact: one acknowledgement frees many small messages, and
  Raft refills each with a full page. Not built.
- *Drop what exceeds the bound on the way out.* Raft would still build every message. Not built.
- **Hold Raft's window shut and send the stream ourselves**, within a share of the link's buffer
  (`leader/replication/sending.rs`). Raft keeps probing, snapshots and commit. Built.

With it, entries stay in memory until live followers have them, and a large group commit is written
as several batches, so that reading one entry back is cheap.

## 2. The leader spent its time in RocksDB's reads

Next the four shard threads were saturated, at about 80 µs a write, in skip lists and block indexes.
A write and its read look up nearly four cells, and even a cached lookup walks several structures.
Only the leader writes, so it can keep a plain hash table of recent cells coherent for nothing
(`leader/tail/cache.rs`): 37 µs.

It costs 12% of the memory budget, which followers leave unused, and a new leader starts cold.
Writing through the cache instead of filling it at each apply batch, and pruning the tail in one
pass, changed nothing that we could measure here; we kept it because its invariant is simpler.

## 3. Admission

The first design had the leader flag its answers when its queue stood above 20 ms, and clients cut a
window by an eighth for each flagged period. On a machine with other work the delay did not fall
when the window did, so windows went to their minimum and stayed: 12,000 writes/s done of 50,000.
The window also counted requests that were only waiting for a stalled log, so a stall shut out the
writes that the fast path exists to serve.

Now the client measures the delay itself, which also catches a slow gateway or link. It lets in what
the leader answers in a round trip plus 120 ms, and counts only unanswered requests
(`client/admission/`). Retries are limited by the rate of answers, after a long stall in which
they alone seemed to keep the leader's inbox full for a minute.

## 4. A home that is moving

At first a write got no fast path while its tag's move was uncommitted. During a log stall, each
new or roaming player's second write then waited out the stall. We tried moving no homes while the
log lags; then players created in a burst got none, and runs began at 94.6% fast. Now such a write
is fast if it meets *both* rules, so it is recovered whichever log survives. The model checks this.
