# The client and the wire

This is steps 7 and 9 of [the plan](new-data-path.md). The client, the links and the coding of
messages took about 35 µs a write, and the budget was 8. **The bytes fell by about 200 a write, as
planned. The time hardly fell, and the budget is missed by far.**

All figures are of `scripts/bench-in-ram 40000 9`, or of 6 s where said, in single runs without
link-time optimisation. They had 14 cores of a machine on which compilers ran meanwhile. Like runs
differed by 10% in time, and their latencies mean nothing. So times are given as shares of a `perf`
profile, scaled to a write of 200 µs. Symbols were grouped by their names, so copying, the allocator
and generic code are not in them, and "coding" includes that of entries and of the catalog.

The program of 0.2.0 was built whole, and the others incrementally, which leaves many small
functions without inlining. So the times of the table's first row cannot be compared exactly with
the rest, and the true gain may be larger.

## What each change gained

| Change | Bytes between regions | Client, µs | Coding, µs | Frames and links, µs |
|---|---|---|---|---|
| 0.2.0 | 3,650 | 7.3 | 9.6 | 4.1 |
| `RequestView`, tables of hashes that are swept in bulk, shared buffers, and fewer probes | 3,586 | 7.2 | 8.7 | 3.4 |
| Scripts as hashes, and frames cut for each worker, on top of the `Worker` and one pacer | 3,498 | 7.8 | 7.4 | 2.5 |
| The same program, with a round's pending requests fetched ahead | 3,488 | 7.4 | 7.2 | 2.3 |
| Tables and new memory fetched ahead too, on top of entries' references | 2,713 | 6.6 | 9.1 | 2.4 |

The short forms of `message/short.rs` came last, and were not run by themselves. Counting their
fields gives about 50 bytes. With them and the shorter names in entries, runs of 6 s sent 2,648
bytes with 32 shards, and 2,740 with 256.

Each pair below ran side by side for 6 s, so that both met the same noise.

| Pair | µs a write | Bytes between regions |
|---|---|---|
| Two nodes a region at 12,000 writes/s: `--routing cluster`, and forwarding | 356 and 375 | 2,730 and 2,777 |
| 15,000 writes/s with 1 read a write, and with 2.4 | 270 and 320 | 2,687 and 3,363 |

So forwarding half of the requests costs 5%, where one pair of runs of 0.1.0 gave 7%. A read costs
13% of a write with its read, and 480 bytes, most of which are its value.

## The wrong guess

We took the client's time for work on objects, and removed that work: the copies of keys in its
tables, their removal, the tree of answered requests, and the clone of each read. The profile did
not move. Looking at single instructions showed why. **Most samples were on the first use of a cache
line**, and when one function stopped waiting for a request's memory, the next one waited instead.
Even a record that was written a millisecond earlier was no longer in the cache. A store to newly
allocated memory showed up at the next change of a reference count, which made `Bytes` look costly.

Fetching a round's memory ahead then halved the function that takes answers, from 1.1 to 0.5 µs, but
the fetching itself takes part of that back. No function of the client is now over 0.6 µs.

## Sections were not built

The plan had a new format, with runs of messages that share their fields. But a run needs several
messages of one shard, and shared fields need several in one section. At 100,000 writes/s, a worker
has an estimated one to four messages for a peer in a round, nearly all of different shards. So
items stayed. The thread that reads a frame cuts it wherever the worker changes, and each worker
gets only its own slices. That needs no word of how a peer divides its shards, and it keeps a
shard's messages in order even between nodes of different sizes.

## Other choices

| Question | Chosen | Left out, and why |
|---|---|---|
| Where a pending request lives | A box, found by a ring of pointers | A ring of whole records. One write that waits for a stalled log would keep 300 bytes for every later one. |
| Whom a read probes | The named witnesses at once, and the others once a tick, or at once when they have overtaken a named one | A timer for each voter, which needs an estimate of each round trip. The price is up to 50 ms, once, when a named witness dies. |
| What names a script | Eight bytes of its SHA-1, after the receiver has compared the whole source | A counter saves 4 bytes a write, but a machine that is reverted could give one number to two scripts. |
| Where a script is put back | In the `Worker`, so that the simulator runs it | In the connection, where nothing could be missed, but nothing would be simulated. |
| How to shorten heads | Leave out what the link knows | Predicting each head from its shard's last one. That is an estimated 160 bytes for 2 µs, and zstd already finds those bytes when values compress. |

Abridged writes have two scenarios but no deliberate break. A replica only ever sees whole requests,
so there is no rule to switch off. In 1,000 random schedules a source was missed 2,177 times.

The tables of hints had 512 kB for each shard, which would have been 128 MB with 256 shards. They
now share 16 MB.

## What is left

- About ten changes of a reference count for a write and its read, because messages own their
  bytes. Borrowing them until they are encoded might save 1 µs.
- Messages of over 100 bytes are moved through several queues on their way out.
- Forwarding still encodes, decodes and encodes each command, and has no runs.
- A read's value crosses an ocean although the reader's region stores it. The leader could send a
  hash, which would save about 350 bytes for a lookup in the local store.
