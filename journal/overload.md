# Overload

Offered twice its best, the cluster completed 76% of it, and refusals took 366 ms.
[leader-under-load.md](leader-under-load.md) has how the client came to measure the leader's delay and keep a window.

## The first cause

We suspected the store's rate limit, and the taking of log entries in pieces. But the leader's shard threads were only half busy,
and its `dropped_batches` counter was rising. At 280,000 writes/s offered, 14,772 batches of requests were dropped from its inboxes and 107,000
writes reached it twice.

1. The window closed only after three slow periods, so that a hiccup would turn nobody away. By then the queue held a second of work, and the
   inbox half of that.
2. A dropped request keeps its place in the window until it is sent again, 0.7 s later or more. So the gateways refused everything while the leader idled.
3. The few answers that did come were quick. That looked like calm, the window opened, and it all began again.

## What changed

The rules were tried first on a model of five clients and one queue (`client/admission/tests.rs`), at twice the leader's capacity:

| | longest queue at the onset | queue afterwards | least and most that a region got |
|---|---|---|---|
| before | 990 ms | 139 ms | 13% and 24% |
| after | 376 ms | 66 ms | 18% and 22% |

- **A brake.** A delay that grows in three ticks running is overload, since after a hiccup it shrinks. The queue may then reach 300 ms.
  Stalls of up to 1.5 s still cost no refusal.
- **A shorter queue**, 50 ms instead of 120, and a few spare places for each client, which evens out the shares.
- **The window does not open while it is full.**
- **A larger inbox** where the budget allows: its 4% were capped at 256 MB, and now at 1 GB.

On the real cluster, with data on the disk and other jobs on the machine, single runs:

| | offered | completed | dropped batches |
|---|---|---|---|
| before | 250,000 | 107,000 | 207 |
| before, on a RAM disk, beside a compiler | 280,000 | 24,000 | not recorded |
| the brake and the shorter queue | 280,000 | 67,000 | 14,772 |
| all four | 260,000 | 122,000, and 139,000 until a stall in the twelfth second | 0 |

The store and the threads changed between the first two rows and the rest, so these do not separate the remedies.

## A second collapse, on the network threads

At 280,000/s on a quiet machine the cluster still fell to 13,500/s, and this time nodes lost each other's heartbeats and held elections. Some 13,000
Redis connections share their threads with the links between nodes, and a runtime runs whatever is ready in order. Our reading is that once a thread
is saturated, each pass takes in all that arrived during the last, so passes grow to seconds; we did not time them.

- *Threads of their own for links.* More wake-ups at every load. Not built.
- **Connections share an allowance of 1,024 commands a pass**, and queue beyond it (`gateway/src/turnstile.rs`). The same load then
  completed 110,000/s, with no heartbeat missed, no batch dropped and no write sent twice.

## The generator's share

What is left on one machine is mostly arithmetic: twice the load takes the generator from 4 cores to 7, of the 25 or so that the scheduler keeps
busy. With all cores shared the cluster completes 78% of its best; with the generator kept to eight of its own, 97%.

## How prompt a refusal can be

It is decided at once, but Redis replies come in order, so it waits for the request before it on its connection: a round trip and the queue.
A connection with nothing under way gets it at once.
