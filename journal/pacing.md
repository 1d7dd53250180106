# One rule for pacing threads and links

## The problem

Waking a thread, writing to a socket and syncing a file each cost as much as several requests do, so
the threads on a write's path must gather work. At a102b47 they did so by three slots that stretched
with the rate of stored cells, and again when cores were crowded. There were also crews of threads,
claims on cores that were suspended when the host stole time, slack and rest for links, an allocator
in front of mimalloc, and a thread that touched the heap ahead of use. Each had been a gain on the
one machine where it was tried ([cpu.md](cpu.md), [cores.md](cores.md), [slack.md](slack.md)). On
forty machines the defaults were 36 to 69 ms over the floor at the median, and an operator had to
set `link_rest_us`.

## The rule

A thread works in rounds, and a round lasts `batch_interval_us` (2 ms) times the share of its time
that the thread runs or waits for a core. Gathering lowers the share, so the two settle by
themselves, and nothing depends on a rate or on the machine's speed. A network thread that is over a
third busy also writes each link only every second round. Beside that, a busy thread keeps to a core
of its own. `crates/pacing` went from 900 lines to about 250. The rest was deleted in 752d94f, whose
parent has it.

## What was tried against it

Unless said otherwise, the figures are from five 8-core machines, one a region, at 75,000 writes/s.
Each variant ran for 5 to 8 s within one run, switched while the cluster ran, so all met the same
machines. Latencies are of players' writes, in ms over the floor.

**Spacing a link's writes.** Forty machines at 600,000 writes/s, in one run. Only us-west's and sa's
generators saved their results.

| Least time between two writes to a link | Packets a second, median node | Cores busy, median node | p50, us-west and sa |
|---|---|---|---|
| None: once a round | 15,200 to 16,300 | 4.3 | 17 to 21, 11 to 14 |
| **1.5 ms, which is every second round** | 9,000 | 3.9 | 14, 11 |
| 2.5 ms | 6,700 | 3.8 | 15 to 16, 13 to 14 |
| 4 ms | 5,200 | 3.6 | 19, 16 |
| None, but rounds twice as long | 10,400 | 4.2 | 21, 14 |

Longer rounds lose to spaced writes because they delay reading too. At 2,000 writes/s on one
machine, writing every second round moved p50 from 1.7 to 2.1 ms in each of three runs. That is why
it applies only to a busy thread.

| Other option | Result | Verdict |
|---|---|---|
| One connection for the log in place of four | No fewer packets on forty machines, where each entry is a packet anyway | Four stay, for lossy links. |
| Entries stay open for 10 ms in place of 5, while no client waits for them | p99 in the median second, from us-east and asia: 17 to 21, against 28 to 49, in two pairs. 20 ms was no better than 10 | **Kept.** A write whose witness is down waits 2.5 ms longer on average. |
| A round grows with the square root of the share | On one machine: 5% less CPU at 100,000/s, and 18% at 20,000/s on fifteen nodes. But p50 at 2,000/s went from 2.1 to 3.0 ms. On five machines, no difference | Dropped. |
| Each network and shard thread on a core of its own | Those threads' CPU fell by 0 to 12%, typically 4%. p99 was no better in three alternate rounds, and worse with the other threads fenced off | Deleted at first, and then [brought back](#cores-of-their-own). |
| The server and generator kept to fewer cores, for a host that steals time | p50 11 to 47, against 9 to 11 | Dropped. |
| The old allocator in front of mimalloc; jemalloc with huge pages | 180 and 187 µs a write, against 182. On one machine, three runs each: 169 to 185 and 179 to 190, against 184 to 191 | Under 5%. mimalloc alone. |

Crews were not run again with one node a machine. The square-root rule saves the same wake-ups, and
showed no gain there.

## Counting the wait for a core

At first a round followed only the time that its thread ran. With five nodes on one machine, a
follower's thread then ran an eighth of the time, woke 2,000 times a second, and waited for a core
twice as long as it ran. A wake-up is dear there, and the rule could not see it. The wait now counts
too. Where cores are to spare it is small, and changes little.

One 32-core machine with a RAM disk, `scripts/bench-in-ram RATE 9`, three alternate runs. Latencies
are the worst region's.

| | 50,000/s: µs a write | p50 | 100,000/s: µs a write | p50 |
|---|---|---|---|---|
| Running time alone | 296, 273, 267 | 5.8, 4.8, 4.4 | 175, 190, 188 | 365, 15, 20 |
| **With the wait** | 251, 233, 226 | 5.5, 4.6, 4.6 | 156, 179, 181 | 156, 13, 15 |
| With the wait, and eight workers in place of six | 273, 267, 272 | 6.2, 5.4, 5.4 | 185, 187, 192 | 99, 28, 59 |
| With the wait, and no thread kept to a core | 253, 240, 246 | 5.4, 4.9, 5.0 | 177, 181, 181 | 86, 77, 10 |

The host took up to six cores away in the first round at 100,000/s.

## Cores of their own

Five machines had shown no gain from keeping threads to cores, so that was deleted. But those
machines were not short of anything. On forty, us-east's were, and their threads waited for a core
half as long as they ran while three cores of eight stood idle. We take that for the kernel avoiding
idle cores, which a virtual machine must first wake.

| Where | Left to the kernel | Each busy thread on its own core |
|---|---|---|
| Forty machines on crowded hosts at 600,000/s, switched every 10 s: us-east's p50 | 130, 210, 131, 294, 213, 199 | 56, 71, 115, 83, 94, 68 |
| Forty on better hosts: the same | 42, 65 | 28, 32 |
| Five machines at 75,000/s, alternate runs: µs a write. Latency was alike | 156, 156, 148 | 151, 150, 142 |
| One machine at 100,000/s, before waits were counted: the worst p50 | 873, 140, 230 | 32, 25, 22 |

On forty machines the threads were pinned from outside. The last two rows of the previous table
suggest that on one machine most of the gain is now had without it.

What came back is one short file, `pacing/src/affinity.rs`. A thread that uses an eighth of a core
claims one. It gives it up when it goes quiet, or waits longer than it runs, which covers both a
rival and a host that withholds the core. With a quarter in place of an eighth, the last row was
501, 128 and 15; the five machines ran with that. Reading the stolen time, avoiding the core that
takes interrupts, and claims for the store's jobs stay deleted.

## What it costs

The old machinery did help where it was fitted: five nodes on one large machine, where fifty threads
are each lightly loaded. [data-path.md](data-path.md) has those figures.

## Wrong guesses

- I expected the tail on real machines to be long turns, and logged every turn over 20 ms. There
  were next to none. Threads wait for a core instead: on a leader that is 64% busy, network threads
  waited 40% as long as they ran. Only less work helps that.
- I blamed the network for us-west's p99 of 50 ms on forty machines. The cause was arithmetic. With
  64 shards, `shard % workers` and the order in which two regions take turns to lead put all four of
  each us-west node's leaders on two of its four threads. The test of that had used only 128 shards.
