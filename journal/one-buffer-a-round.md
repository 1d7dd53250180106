# Requests as slices of one buffer: why it was not built

After [one kind of thread](one-kind-of-thread.md), the next step was to keep each request as a range of
one block from socket to log, for an estimated 25 µs of 137. **A profile with call stacks gave it about 2%.**
So we removed some allocations in place, and tried five other things. A write's time was not halved.

## The design, and what it would remove

These are shares of all the nodes' samples, on fifteen nodes with TLS, JSON, 256 shards and 36,000 writes a
second. The machine was crowded, and the build had no link-time optimisation.

| Step | What it removes | Share |
|---|---|---|
| A runtime reads all its sockets into one block a round. | Nothing. Words are already slices of a buffer that the thread lends. | 0 |
| The gateway writes each command once, and the intake goes. | All of making a command is 0.9%, and handing it over 0.9%. The dispatcher is already read once a batch. | At most 1% |
| An inbox takes one reference to a block, and a list of ranges. | Part of cutting frames and queuing the pieces, which is 0.6% | 0.3% |
| A link's queue is a list of ranges. | The copy into the queue. A request is already encoded once for all its peers. | 0.3% |
| A witness's record is the range that arrived. | Three copies | 0.5% |

For that, a range would keep its block alive, so budgets would have to charge whole blocks, and old requests
be copied out. A block would also hold several users' bytes.

The estimate was wrong because it added up whole stages. Most of each is something else:

| Stage | Share | Of which |
|---|---|---|
| Redis connections | 11.7% | The kernel 4.1, TLS 2.0, and parsing, commands and replies 4.0 |
| Links | 18.8% | The kernel 5.5, packing JSON 5.5, and TLS 3.2 |
| Sessions and forwarding | About 11% | Ticks 1.4, and decoding 1.1. The rest looks up each request's state. |

All copying is 6.4% and all allocation about 5%. The largest copies are RocksDB's, with their page faults.

## What was changed

Allocations were sampled by a probe on every hundredth, on ten nodes at 10,000 writes a second. No change
here is large enough to show in a write's time.

| Change | For a write and its read |
|---|---|
| A program is written with its release in it. | 2.0 fewer allocations |
| A read that may be sent again is kept encoded. | 1.7 |
| A string's reply is encoded at its size, and the gateway takes its memory over. | 2.4 |
| A timestamp's frame is allocated once. | 2.5 |
| A socket that has not been written is not asked for unsent bytes. | 1.2 such calls, from 1.7 |
| TLS is not asked to read a socket that has nothing, and users' parts of a queue lie inline. | Not counted |

In all, allocations fell from 96 to 91. The second run had other changes too, and more packets. System calls
were 9.7 and 10.5.

One profile began while the clients were connecting, and had 7% in P-384. The TLS library had made that the
first key exchange that a dialer offers. With X25519 a new connection costs a node 0.8 and 1.1 ms in two runs
on a busy machine, against 1.9 and 3.0.

## What failed

Like runs differ by more than any of these gains. So the nodes [changed variant every 370 ms](one-buffer-a-round-alternating.patch)
within one run, on 32 cores that ran nothing else. These are the shard threads' times against the plain
variant, in three runs.

| Variant | Deployed, 50,000 a second: means, each ± 0.5% | Reference, 80,000: medians |
|---|---|---|
| Each allocation fetches mimalloc's next block ahead. | +0.2, −0.4, +0.1% | −0.3, −0.5, −0.5% |
| That, and [a stack of freed blocks](leader-and-store-allocator.patch), for the fourth time | −1.0, −0.6, −1.0% | −1.8, −1.6, −1.7% |
| One connection for the log in place of four | −0.5, −0.2, +0.1% | |
| No packing at all | −2.6, −2.6, −2.0% | |

**A profile's shares overstate a gain.** Fetching ahead took the allocator from 5.1% of the samples to 3.8%,
and gained nothing: we suppose that the wait only moved to the block's first use. Packing had 5.5% in its
first form, and its second costs 2.4%.

| Also tried | Result |
|---|---|
| Finding words eight bytes at a time, with no branches | Packing was 20 to 55% slower, and unpacking a tenth quicker. |
| [AVX-512 for the usual words](one-buffer-a-round-vectors.patch) | The same bytes. Unpacking took about 60% of the time, and packing 80 to 110%. That is under 1% of a write, for a second form of the code. |

## What is left

| Idea | Estimate | Why not |
|---|---|---|
| Our own TLS records, sealed and opened in a thread's buffer | 3% deployed | It is cryptography that a library should keep. Its unbuffered interface makes the same copies. |
| Fewer bare acknowledgements | 1% | A client that uses Nagle's rule would wait 40 ms. |
| No ticks for idle sessions and settled replicas | 1 to 2% deployed | Each has a dozen timers. |
