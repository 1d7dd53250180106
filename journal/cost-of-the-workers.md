# What the workers spend on a write

The shard threads took 56% of [a write's 164 µs](cost-of-0.3.0.md), and the aim was to take a third
off them. **It was missed.** The workers' own code takes a tenth less. In one pair of runs of the
lab the shard threads took a fifth less than 0.3.0's, with fewer threads and warm leaders too.
256 shards still cost 13 to 14% more than 32 at the rates that we could run, so `onetrip init` keeps
its default. A trade takes a tenth less of the workers' time.

All figures are from a 32-core Xeon virtual machine that was compiling meanwhile, at a load of 70 to
170. No build had a profile or whole-program optimisation. Compare only figures of one row.

## A measure that repeats

Like runs of the lab differ by a tenth, which is more than any one change gains. The example
`worker_cost` of `onetrip-protocol` runs the real workers of five regions in one thread and in
simulated time, so every run does the same work. Its time still went from 42 to 76 µs a write with
the load on the core's other half. So we ran two copies of each program at once, and moved them all
one core along every 100 ms. Like copies then nearly always agreed within 2%.

It has one player for each write a second, where the lab has seven, and no back-to-back writes. It
checks only that no command fails.

## Where the time goes

A write and its read take 126,000 instructions in the workers of five nodes.

| Part | Thousands of instructions |
|---|---|
| Running the commands, of which Lua and its sandbox are about 20 | 38 |
| The rest of the leader's pipeline | 14 |
| Entries: abridging 7.6, restoring 7.1, and applying five times | 25 |
| The client's sessions, with coding | 24 |
| Parsing three times, and recording | 12 |
| The workers' loops | 13 |

With so little data that it stays in the caches, the same work took 34.5 µs against 42.4. So waiting
for data is only a fifth of a warm thread's time, and we had guessed half.

**The largest cost is waking up.** At ten writes a round, a sleep of half a millisecond before each
node's part took a write from 44 to 90 µs, and so did moving to another core. That is about 170 µs
for each round of a leader's thread, and 30 to 50 for a follower's. It explains why the lab's shard
threads take twice what the example does. Neither of the two remedies for cold code below won much
back, so we suppose that most of it is the branch predictor's.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| An entry's names and hash are worked out once and not for each follower. Heads, varints and tags are read by hand. Empty lists are not drained. | Instructions; µs in the example | 126,000; 63.2 | 113,600; 61.2 |
| Up to sixteen requests are parsed, and their shards, slots and cells fetched, before any runs. Claims and conflicts are in tables that can be fetched ahead. | The same | 113,600; 48.7 | 121,400; 46.1 |
| No flush after a plain request, answers and ticks fetched ahead, and a longer gap between entries. These were not timed apart. | µs in the example, with 256 shards | 73.9 | 67.7 |
| A key keeps the bounds of its tag. | Instructions; µs with sleeps | 121,500; 91.3 | 121,100; 91.4 |
| All of those | µs in the example | 76.2 | 68.7 |
| | Shard threads' µs in the lab at 35,000 writes/s, one run each | 105.5 | 96.3 |
| Threads are not added because one has lost its core for a moment. | The same | 91.4 | 89.0 |

**The server had never fetched its sessions ahead.** It asked for their memory while they were
parked, and so got none. We saw it because one lookup led the lab's profile and was absent from the
example's. Two functions fell from 2.5 to 0.8 µs, and the fetching takes about 1.

**Threads.** Nine tenths of a job's time by the clock counted towards its share, and one full review
of 50 ms counted as a surge. On crowded cores a leader's 1.2 cores of work therefore lay on five or
six threads. Now half of that time counts, shares move half as fast, and a surge that shows only by
the clock must last three reviews. The same work then lay mostly on two threads. Threads that the
change does not touch took 7% more in that run, so its gain may be nearer a tenth. The median was
19 ms over the floor against 22, and p99 was 112 against 81. That run applied the rule to shard
threads alone, and made a surge in processor time wait for three reviews too.

The final rule was timed only together with everything else, at 35,000 writes/s on 14 cores.

| One run each | Shard threads, µs | Network threads, µs | In all, µs | p50 and p99 over the floor, ms |
|---|---|---|---|---|
| 0.3.0 | 110.6 | 52.9 | 197.1 | 15.6, 53 |
| After | 88.0 | 52.6 | 166.4 | 17.8, 82 |

So p99 over the run was worse in both pairs with fewer threads, though that of the median second was
not: 56 ms against 59, and 48 against 46. A quiet machine must tell whether that is more than noise.

## What failed

| Attempt | µs a write in the example, with sleeps |
|---|---|
| The program's code on huge pages | 79.3 before, 77.8 after |
| Fetching the 3,300 hottest lines of code at each wake-up | 79.3 before, 76.4 after. It needs a list of those lines for each build. |
| [A stack of freed blocks](leader-and-store-allocator.patch), for the third time | 75.8 before, 74.2 after. In two labs side by side the shard threads took 3.9% less, but so did the proxies, which lack it. |
| Two workers on a node in place of twelve | 48.5 before, 46.6 after, without sleeps |

Copying is 8% of the shard threads, and no caller has more than 0.4 µs of it. The leader's owned
copy of a request is 0.3 to 0.5 µs, and stays.

A second interpreter for simple scripts might save 5 µs. We did not write it, since any difference
from Lua would be a wrong answer.

## 256 shards

| | 32 shards | 256 shards |
|---|---|---|
| The example at 100,000 writes/s, before | 76.2 | 102.3 |
| The same, after | 68.7 | 83.6 |
| All threads in the lab at 35,000 writes/s, after | 175.0 | 197.4 |
| The same at 40,000, with fewer threads | 163.2 | 186.2 |
| The example when idle, in µs a millisecond, before and after | | 282, 244 |

Nearly all of the difference is in the shard threads. About half of it is paid by the second and not
by the write, so we estimate 9 to 11% at 100,000 writes/s. That rate needs a whole machine, and was
not run.

The gap between entries is now 0.6 ms for each of a node's shards, from 50 to 150 ms. So it is as
before on a node with up to 83 shards. On one with 256, [the writes that need the log
unseen](entries-between-regions.md#fewer-entries) may wait 100 ms longer than they did.

Half of an idle shard's messages are, by count, the scans of its ledger and their probes, since
every region scans every 400 ms. Most of the rest is ticks and heartbeats, which only letting shards
sleep would end.

## Other commands

Each write has a token, and all but trades have one read.

| In the example | µs |
|---|---|
| `SET` and `GET` of 200 bytes | 44 |
| `HSET` and `HGETALL` | 53 |
| The reference workload | 58 |
| `ZADD` and `ZRANGE` of up to ten members | 61 |
| Three writes in a block | 65 |
| A trade, at 3,000 a second | 910 before, 811 after |

The hashes and sets there have only a few members. Trades are the gap. One is 820,000 instructions
and 12 kB between regions, for five steps, about twenty cells and three entries. Nobody waits for
the client's release, which repeats the leaders', or for the deletion of the record, so those now
close no entry. That took a trade from 60 messages to 48, and the example from 893 to 811 µs. In the
lab, a trade took 1,785 and 1,936 µs in 0.3.0, and 1,721 now. What is left is flat. The next step
would be a transaction with fewer steps, in which leaders on one node lock nothing on disk.

## Review

Reading the tables of claims and conflicts, and the rule for leaving out a flush, showed no fault.

Two expected lines of `trades_in_a_deadlock_need_no_lock_resolver` were swapped, and rightly. Those
trades share no key, and end within a millisecond of each other in both builds. But neither build
reaches a deadlock in that story, which passes even if no leader asks a younger attempt to give way.
`younger_trade_gives_way_once_both_hold_a_lock` does reach one, and fails without that rule.
