# Less work for each request

The target is 150 µs of server processor time for a write and its read, at 100,000 writes/s on one
32-core machine. At da8423c it took about 180 µs. The profile is flat ([cpu.md](cpu.md)), so these
changes remove many small costs. **Together they save about 2%, which is close to the noise.**

## Fewer messages (16889b0)

- **One probe confirms many reads.** A *probe* asks a replica for its term, to show that the leader
  which answered a read had not been replaced. Each read used to need its own. A probe now names
  the newest read, and its answer counts for all earlier ones, since they had begun before it was
  sent. A link can therefore replace a probe that has yet to leave, and no read waits any longer.
- **One answer confirms many records.** A witness acknowledges a session's consecutive writes in one
  message. A write that it refused ends the run, so that write is never counted as recorded.
- **A client locks the node's links once** for all that a step sends, and not for each message.

## Fewer allocations and copies (27dcb7e and 199d0b1)

- A replica decodes a write in place. A witness needs only the keys, so only the leader copies the
  rest. A witness also reuses the buffer of its open batch.
- Replies and tokens' records of up to 38 bytes need no allocation. Every replica takes one of each
  out of the log for every write.
- A client guesses a write's size, and so encodes it in one pass.
- A gateway finds a connection's earlier request on a key in a hash table, in place of a tree. It
  also reuses a command's list of words, and a witness drops its oldest record without a search.

## Measurements

    scripts/bench-in-ram RATE 9

The builds in each table ran in turn on one 32-core virtual machine, and each list is in the order
of the runs. Every answer was checked, and none was wrong. Latencies are in ms over the *floor*, the
least that the network allows, in the worst region.

| 75,000 writes/s | µs a write | Median µs | 99th percentile, ms |
|---|---|---|---|
| Before (da8423c) | 202.9, 195.9, 195.9, 194.5 | 195.9 | 20, 16, 14, 17 |
| After (199d0b1) | 190.5, 193.0, 195.5, 189.1 | 191.8 | 16, 18, 16, 16 |

The new build was cheaper in each pair, but the ranges overlap. The bytes between regions fell from
about 3,640 a write to about 3,605.

An attempt to tell the two groups of changes apart was spoiled by a busy host. The load generator or
the delay proxies ran late in every run, and two runs of 16889b0 refused 142,839 and 37,807
requests.

| 100,000 writes/s, busy host | µs a write | 99th percentile, ms |
|---|---|---|
| Before (da8423c) | 176.7, 170.4, 146.3, 180.7 | 50, 125, 715, 734 |
| Fewer messages (16889b0) | 150.4, 166.5, 164.9, 175.9 | 5,481, 109, 200, 3,213 |
| Both groups (199d0b1) | 154.4, 165.0, 168.5, 166.9 | 1,250, 673, 101, 79 |

So we ran ten pairs at 75,000 writes/s, on builds without link-time optimisation. 199d0b1 was
cheaper than 16889b0 in nine, by 4.1 µs of 226 on average (95% interval: 2.2 to 6.0). The host
drifted by more than that during the runs, so the ranges overlap. We kept the changes on the
evidence of the pairs.

## After the merge

Commit fafaf5c also has [the new caches](cache-misses.md), two workers a thread, and spare
connections between regions. **At 100,000 writes/s it costs 5.6% more than da8423c**, by the median.
We did not find which change causes that. At 50,000 writes/s the two cannot be told apart.

| Build, writes/s | µs a write | 99th percentile, ms |
|---|---|---|
| da8423c, 100,000 | 180.0, 180.4, 177.7, 182.9, 177.4 | 239, 250, 346, 159, 192 |
| fafaf5c, 100,000 | 184.9, 190.6, 187.9, 190.1, 191.0 | 83, 320, 508, 259, 286 |
| da8423c, 50,000 | 250.2, 235.9, 241.8, 229.7, 234.7 | 11, 15, 10, 10, 11 |
| fafaf5c, 50,000 | 242.1, 242.5, 244.3, 236.9, 246.4 | 10, 11, 11, 9, 11 |

Nothing was refused. At the higher rate the generator or the proxies ran late in two runs of da8423c
and four of fafaf5c, so those latencies are not the cluster's alone.

Real machines point the other way. On forty, a write took 135 to 142 µs in nine runs at 600,000
writes/s, on three sets of machines. The last run before these changes took 168 µs, and twenty
machines at the same load for each took 150 µs at da8423c. But those were other machines on other
days, so this is no comparison in pairs.
