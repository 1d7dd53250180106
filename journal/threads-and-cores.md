# Fitting threads to the cores, and rounds to the links

## The problem

[On forty machines](forty-machines-at-0.4.0.md) a leader ran twelve busy threads on eight cores, and
fewer threads with longer rounds gave 140 µs a write against 154. Over about ten seconds, one
leader's peer sockets sent 157,000 segments, where 0.1.0's sent 74,000. We had guessed that each
thread sent its own packet to a peer. It does not: two dozen links were each written every 2 or 3
ms, and the limit on writes could not make the gap longer than 2 ms.

## What changed

- A thread is split at 84% in place of 76%.
- A crew has a thread for each core that it uses, for half of the idle ones, and one more. A fixed
  limit would have held back a node that takes over another's shards.
- Rounds grow with the square of the wait for cores. They, and a link's gap, may reach 5 ms.
- A job's time by the clock had never been added up, so the rule that helps a thread which has no
  rest worked only in its unit test.

**These were timed only together, and not on many machines.** The fall in packets is not measured.
Each row is one run of `scripts/bench-in-ram 45000 9` on 14 cores of a machine that was 95% busy,
without link-time optimisation. Like runs differ by as much as these two do.

| | µs a write | p50 and p99 over the floor, ms |
|---|---|---|
| Before | 135.2 | 20.4, 58.9 |
| After | 127.1 | 21.6, 87.5 |
| After, with TLS and a password, under `perf` | 141.6 | 29.7, 94.2 |

## Compressing the log: dropped

[We had raft-engine use lz4](threads-and-cores-log-lz4.patch) for batches from 4 KiB, in like runs.

| Values | Bytes written a write, before and after | Cost |
|---|---|---|
| Random | 7,315 and 6,063 | lz4 took 5.4% of the servers' samples, and doubled the log thread's time. The limit is 3%, and we had estimated 2. |
| JSON | 6,779 and 4,110 | 194 µs a write either way, but p50 was 85 ms over the floor against 37. |

The folders' sizes were not taken. Purges also weigh plain bytes against the files' bytes, and would
have to change.

## What the profiles leave

- With JSON, RocksDB's flushes took 31% of the servers' samples in four seconds, against 6 to 8%
  with random values. We suppose that this is compression, and it is the largest item that we saw.
- Under TLS the network threads spend 22% on sending, 6% on receiving and 4% on the cipher. Copying
  is 4%, and the rest is flat.
- The lab's own processes take a fifth to a quarter as much as the servers. Searches of B-trees,
  probably the histograms', are 4% of that.
