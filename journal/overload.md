# Overload

Offered twice its best, the cluster completed 76% of it, and refusals took 366 ms.
[leader-under-load.md](leader-under-load.md) has how the client came to measure the leader's delay
and keep a window.

## The first cause

We suspected the store's rate limit, and the taking of log entries in pieces. But the leader's shard
threads were only half busy, and its `dropped_batches` counter was rising. At 280,000 writes/s
offered, 14,772 batches of requests were dropped from its inboxes and 107,000 writes reached it
twice.

1. The window closed only after three slow periods, so that a hiccup would turn nobody away. By then
   the queue held a second of work, and the inbox half of that.
2. A dropped request keeps its place in the window until it is sent again, 0.7 s later or more. So
   the gateways refused everything while the leader idled.
3. The few answers that did come were quick. That looked like calm, the window opened, and it all
   began again.

## What changed

The brake described here has since been [replaced](#refusing-when-nothing-was-short).

The rules were tried first on a model of five clients and one queue (`client/admission/tests.rs`),
at twice the leader's capacity:

| | longest queue at the onset | queue afterwards | least and most that a region got |
|---|---|---|---|
| before | 990 ms | 139 ms | 13% and 24% |
| after | 376 ms | 66 ms | 18% and 22% |

- **A brake.** A delay that grows in three ticks running is overload, since after a hiccup it
  shrinks. The queue may then reach 300 ms. Stalls of up to 1.5 s still cost no refusal.
- **A shorter queue**, 50 ms instead of 120, and a few spare places for each client, which evens out
  the shares.
- **The window does not open while it is full.**
- **A larger inbox** where the budget allows: its 4% were capped at 256 MB, and now at 1 GB.

On the real cluster, with data on the disk and other jobs on the machine, single runs:

| | offered | completed | dropped batches |
|---|---|---|---|
| before | 250,000 | 107,000 | 207 |
| before, on a RAM disk, beside a compiler | 280,000 | 24,000 | not recorded |
| the brake and the shorter queue | 280,000 | 67,000 | 14,772 |
| all four | 260,000 | 122,000, and 139,000 until a stall in the twelfth second | 0 |

The store and the threads changed between the first two rows and the rest, so these do not separate
the remedies.

## A second collapse, on the network threads

At 280,000/s on a quiet machine the cluster still fell to 13,500/s, and this time nodes lost each
other's heartbeats and held elections. Some 13,000 Redis connections share their threads with the
links between nodes, and a runtime runs whatever is ready in order. Our reading is that once a
thread is saturated, each pass takes in all that arrived during the last, so passes grow to seconds;
we did not time them.

- *Threads of their own for links.* More wake-ups at every load. Not built.
- **Connections share an allowance of 1,024 commands a pass**, and queue beyond it
  (`transport/src/fairness.rs`). The same load then completed 110,000/s, with no heartbeat missed, no
  batch dropped and no write sent twice.

## The generator's share

What is left on one machine is mostly arithmetic: twice the load takes the generator from 4 cores to
7, of the 25 or so that the scheduler keeps busy. With all cores shared the cluster completes 78% of
its best; with the generator kept to eight of its own, 97%.

## How prompt a refusal can be

It is decided at once, but Redis replies come in order, so it waits for the request before it on its
connection: a round trip and the queue. A connection with nothing under way gets it at once.

## Refusing when nothing was short

On five real machines at 75,000 writes/s, one pause of 300 ms tripped the brake, and 0.18% of the
run was refused. The target is 0.01%, and among forty virtual machines one pauses every few seconds.
Both the brake and the window behind it went by how *long* the delay was, for a few ticks or
periods.

A long delay has many causes that refusing cannot cure: a pause, an election, a burst, a longer
route. Each raises it in one step. Only a shortage makes it keep growing while the leader answers.
And a shortage that lasts a second cannot be told from one that will last an hour, except by
waiting.

| Option | Verdict |
|---|---|
| Higher thresholds for the brake | A longer pause trips it again, and the queue under real overload grows with them. Not built. |
| The leader reports its own queue | [It lost before](leader-under-load.md#3-admission), and misses every other queue. |
| Hold requests unsent at the client, and refuse those that have waited too long | It would spare the leader's inbox. But a window that is too small then makes a standing queue of its own, and held requests need their place in each key's order. Not built. |
| **An allowance that shrinks while the shortage lasts** | Built: `client/admission/window.rs`. |

The allowance is how long a queue the window lets build up. It starts at 2 s. It shrinks in each
period in which the delay is higher than in all of the last second, and the faster the more is being
refused, down to 50 ms. It recovers in the other periods, and silence leaves it alone. This one
number replaced the brake and three counters. The price is that real overload begins with a queue of
up to 1.5 s, so the inbox's share for clients was tripled.

In the model of five clients and one queue, none of these costs a refusal: a stall of 1.5 s, forty
pauses in a row with a sixth to spare, half the capacity for 2 s, and a route that grows by 400 ms.
Twice the capacity keeps the leader over 98% busy from the start, and ends in a queue under 80 ms.

**What real machines added.** After an election, latency stood at 2.8 s with nothing refused. A new
leader's first answers have all queued, and the quickest of them passed for the distance. No
distance now counts as more than 400 ms, and a queue of over a second is a shortage unless it is
shrinking. Reading that run, we also found that a request waiting for the disk was taken for lost as
soon as a later one was answered, so a cold leader could be sent its slow queue again every 0.7 s. A
request now waits at least as long as the slowest recent answer took (`client/answers.rs`). We did
not measure that by itself.

## The queue that admission cannot see

We expected the allowance to be enough at twice the best rate. **It was not.** With 300,000 writes/s
offered on one machine, a quarter of the requests were refused where two thirds had to be, the
median from us-east was 9 s, and latency had not recovered 15 s after the excess. The gateways'
network threads were saturated. They read their links first, as they should, so whatever had been
submitted was answered quickly, and the queue was in the Redis sockets.

A connection that leaves input waiting now notes how much the kernel holds. Once some has waited for
1.5 s, the thread refuses whatever is older than 100 ms (`gateway/src/shedding.rs`).

- *Going by how long a connection has had any input left* would refuse a client that keeps a deep
  pipeline full, though none of its commands waits long.
- *Refusing everything while behind* can leave a thread doing nothing else. Each connection is
  served its share of a pass first.
- A bulk load on a few connections is never refused this way. TCP slows it down, and it delays
  nobody.

With one network thread at us-east and 126,000 writes/s offered to it, it completed 68,000 to 74,000
a second once it had settled, at a median of 300 to 370 ms. It was back at the floor one second
after the excess (`bench --rate 60000 --surge 3..13 --surge-factor 7 --regions us-east
--no-retry`, with `io_threads = 1`; one run).

A refusal by the shard's owner still costs a forwarded request its trip within the region. We did
not build a throttle at the first gateway for that: the simple kinds would leave the owner's own
clients an unfair share.

## Creating players

Creating 116,000 players from asia took 10 to over 20 s, and we suspected first writes, which have
no home. They cost only the ordered path. The loader kept at most 6,144 in flight for each gateway,
and replies come in order, so that held a far region to about 15,000 a second. Any refusal also
shrank its window, and the old brake refused bursts. Its window now grows until replies are 400 ms
late. On one machine 420,000 players take 4 to 8 s.
