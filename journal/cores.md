# Which core a thread runs on

*This is history. What it describes was removed, and [pacing.md](pacing.md) says why.*

Some runs at 50,000 writes/s had a tail of 100 to 700 ms, worst in asia, and for a long time we
blamed the disk. The median was 1 to 2 ms short of its target, and a write cost 300 µs. All three
were largely a matter of where the kernel put our threads.

Unless said otherwise, figures are single runs of 10 s at 50,000/s on the development machine, in ms
over the floor across the regions. The same build varies there by 20%, with its host's other
tenants.

## The tail

We logged every round of a thread that took over 5 ms, with its faults and context switches, and
looked up what `perf` had sampled meanwhile. That should have been the first thing we did. It showed
three kinds.

| What the slow rounds looked like | Cause |
|---|---|
| One of the leader's workers, 25 to 40 ms a round for a fifth of a second, preempted 80 times a round, a third of its samples in interrupt handling | The disk has one queue, so one core takes all its interrupts. The kernel takes that core for idle. A thread that lands there falls behind, so it no longer sleeps, so it is never placed anew. Asia suffers most, since the leader is at its floor. |
| Two or three threads taking turns on one core, while a quarter of the machine was idle | The same: this kernel packs threads together, and is slow to move one that does not sleep. |
| 7 ms inside one page fault | The first touch of a huge page, which the host must find. |

| Remedy | p50 | p99 | µs a write | |
|---|---|---|---|---|
| None | 3.7 to 4.5 | 9 to 52; again 19 to 95 | 306, 309 | |
| The busy threads keep off the interrupt core | 3.3 to 3.9 | 8.4 to 9.6 | 279 | But see below |
| **The whole process, and the lab, keep off it**, and freed memory is kept | 3.1 to 3.9 | 5.9 to 7.4 in three runs, 8.7 to 11.4 in a fourth | 263 to 283 | Kept |

With only the busy threads kept off, all five nodes' fsyncs stalled together for 5 to 7 ms, some
twenty times a second. We take that for the page faults of flushes, which had the core to themselves
now, and kept its interrupts waiting.

## A core for each thread

Pinning every thread by hand, from outside, cut a write from 274 µs to 190: a thread that sleeps
3,000 times a second otherwise wakes to cold caches. But nodes that share a machine know nothing of
each other, and a fixed place is a trap when something else moves in.

**So a busy thread claims a core** by binding a socket name that only one can hold, and exchanges it
for another when the kernel's count of its waits shows a rival (`pacing/src/seat.rs`). Three
alternate runs on another machine, each row adding to the last:

| | p50, worst region | p99, worst region | µs a write |
|---|---|---|---|
| As before | 10.4, 6.4, 5.4 | 24, 14, 14 | 267, 300, 315 |
| Off the interrupt core | 13.8, 5.9, 5.8 | 31, 14, 15 | 244, 308, 292 |
| Freed memory is kept | 6.7, 5.0, 4.8 | 15, 12, 9 | 274, 283, 293 |
| Network and shard threads claim cores | 8.6, 4.9, 4.2 | 20, 10, 9 | 263, 269, 260 |
| **The log's writer too, and all are more patient** | 4.1, 4.4, 3.9 | 10, 12, 8 | 248, 246, 241 |

(Its host took away several cores during the first run of each.) What did not work, or worked only
in part:

- **It cost 1 to 1.5 ms of p99 at first.** A trace showed the store's applier or a flush on the same
  core in nine tenths of the long waits. Lowering their priority gave our best run of all, below,
  but one no better at 50,000/s, and would starve them on a full machine. Fencing them into a
  quarter of the cores did little. Now they claim a core for the length of a job.
- *Giving up after six short stays* (96ab81c), since the machine must be full. At 100,000/s two
  thirds of the threads had given up, and p99 was 18 to 49; never giving up, 16 to 31. Removed.
- *Claims for the lab's proxies and generator too.* There are not enough cores: p99 10 to 20.
- *No huge pages.* p99 no better, and 245 µs against 223. Instead **a thread touches the next 96 MB
  while the heap grows**, which took the rounds that were slow by a fault from ten in nine seconds
  to one. It and keeping freed memory need a budget of 4 GB.

With fewer than 12 cores none of this is done; we have not measured it there. `pin_threads = false`
turns it off.

## When the host is short of cores

We had taken the kernel's packing for a plain nuisance. But on a crowded host, [our third
comparison](baseline.md#the-third-comparison) was worse with claims than without: we suppose that a
thread that keeps to one core must wait whenever the host has taken that core away. So **claims are
now suspended for 30 s whenever the host takes half a core** (`pacing/src/load.rs`). Six rounds on
such a host, in two orders; each figure is the worst region's p99 over the floor, and the
core-seconds that the host took:

| Always claim | Suspend claims | Never claim |
|---|---|---|
| 603 (281) | 148 (221) | 208 (204) |
| 251 (141) | refusals (351) | 10 (269) |
| 167 (174) | 38 (64) | 14 (16) |
| 12 (14) | 11 (4) | 12 (14) |
| 22 (71) | 23 (54) | 12 (10) |
| 9 (7) | 10 (2) | 18 (32) |

That is not conclusive: the host decides more than we do. Suspending looks better than always
claiming, and on a quiet host it had the best medians (3.9 and 4.1, against 4.9 and 5.0 for never
claiming) and saved 7 to 10% of the processor. But never claiming did best when the host was
crowded, so **on such a host, try `pin_threads = false`**. All three had the shorter slots, so this
says little about those.

Under overload, claims make no difference that we can measure: 112,000, 125,000 and 144,000 writes/s
with them, and 141,000, 120,000 and 126,000 without.

## What is left at 100,000/s

The servers, the proxies and the generator then keep 70% of the machine busy, with more busy threads
than cores. Threads wait for a core a quarter to a half as long as they run, and each core is a
fifth slower when all are in use. That sets p99, on a RAM disk too, and makes a write cost 170 to
185 µs. One run of 10 s met both targets (143 µs, p99 13 to 18), with the machine 56% busy and the
generator, whose code was the same, a fifth cheaper. We put that down to a quiet host, and could not
repeat it. On a real disk [a second limit](disk-stalls.md#the-disks-own-limit) follows.

That was at 7d64a0e. On a quieter host the same code took 144 to 147 µs, and [later
changes](cpu.md#waiting-for-memory) left the machine half idle at 117 to 133.
