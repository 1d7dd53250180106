# Fewer bytes between regions, and fewer entries

## The problem

A write and its read sent 3,600 bytes between regions, which is most of a studio's bill. Entries
were 1,900 of them. Two of the four followers were sent each value twice, once as witnesses and once
in the entry, and nothing was compressed. An entry also cost about 90 µs over five replicas, and a
shard made a hundred a second, which is too many for 256 shards.

All runs here are of `onetrip-lab bench` on five nodes and a RAM disk, without link-time
optimisation, on 14 cores of a machine that was compiling on its others. **The bytes are exact
enough. The times are two to three times those of a quiet machine**, and only shares of a profile
mean much. No run had a wrong answer.

## What each change gained

Each figure is of one run. Eighty shards at 31,000 writes/s give a shard the load that 256 have at
100,000.

| Change | Load | Bytes a write, before and after | Time |
|---|---|---|---|
| References, with the gap between entries | 40,000/s | 3,637, 2,884 | Within the noise |
| Compression, with `--values json` | 40,000/s | about 2,884, 936 | 15% of the profile, and 12% with the smaller window |
| Names' beginnings, with scripts sent by hash (about 125 of these bytes) | 30,000/s, 32 shards | 2,865, 2,685 | |
| The gap alone | 31,000/s, 80 shards | 2,769, 2,645 | Replicas' flushes fell from 13.3 to 10.0% of the profile |
| Names' second halves, tokens and sequence numbers | The same | an estimated 2,730, 2,645 | |
| All of it, with `--values json` | The same | 982 | |

With few writes in an entry, its fixed 1,200 bytes or so weigh more: 256 shards at 30,000 writes/s
sent 2,873 bytes a write, before the last change.

No record was missed in the three runs with 80 shards. In 36 s at 4,000 writes/s we cut two links
between witnesses, once under a stalled log, paused a node, and killed a follower and the leader.
Followers asked for whole entries about a hundred times, no answer was wrong, and `verify` found
all replicas alike.

## Entries that refer to records

The leader looks for the end of each long value in the request's program, searching backwards, and
leaves that run out for the followers that the client says it asked. The references travel in the
entry's unused `context`, so an abridged append is still an append to lanes, windows and faults.

**The race is real.** A client in the leader's region sends the record and the leader sends the
entry over two connections between the same two machines, sometimes in the same round. These were
the options for a follower that lacks a record.

| Option | Why, or why not |
|---|---|
| Drop the append, and let Raft reject the next | It costs two round trips, one of them for a probe, and would happen whenever an entry is a moment early. |
| Refer only to writes that are some milliseconds old | It loses an estimated fifth of the gain, and a busy node's queues are longer than any such margin. |
| Fetch the record from the leader | The leader need not be a witness, and keeps no requests. |
| **Hold the append and those behind it, and ask after 30 ms** | Chosen. An early entry waits for a round. A lost record costs 30 ms and one round trip, and Raft never leaves its stream. |

After a miss the leader sends whole entries for a second, and doubles that while misses go on. We
first planned to have it ask the follower about sample records in the meantime, so that a cut link
would never cost a second miss. The doubling is three lines, and leaves one miss in 16 s.

A witness keeps the last requests that it refused for a conflict. Without that, the very write that
needs the log would have its entry held up.

No break covers the hash alone. The simulator's clients never send two programs under one id, so
no schedule could notice. A unit test flips every bit of an abridged entry, and a bit of a record.

We did not guess what restoring costs. The record has left the cache by the time that its entry
comes, so abridging and restoring take 2.3% of the profile, names included. The kernel and the
links carry a quarter less in return.

## The rest of an entry

Names first omitted only what they shared with the previous name. That gained less than the 120
bytes expected, since a tag of another length differs in its second or third byte, and since half of
a name is the part behind the tag. Now each half is compared with the last four. This is on the wire
alone, because the leader's overlay and the store read names in place. Tokens' headers and sequence
numbers are shorter in the entry itself, and so on disk too.

A witness could work out a token's id and fingerprint, which are 22 bytes, from its record. That
would take two more hashes on each follower, and was left out.

## Compression

Each direction of a connection is one zstd stream. Frames compressed alone would need no memory, but
at a low rate a frame is one value, which shrinks by only 1.8 to 1. These figures are of a small
program that compressed our JSON values, with names and random tokens between them.

| Level, window | Ratio, frames of 2 kB and 16 kB | ns a byte, both ends | kB of memory, both ends |
|---|---|---|---|
| 3, 64 kB | 2.6, 2.9 | 23, 12 | 1,570 |
| 1, 64 kB | 2.7, 3.0 | 17, 8.8 | 870 |
| **1, 32 kB** | 2.7, 3.0 | 16, 8.4 | 480 |
| 1, 16 kB | 2.7, 2.9 | 16, 8.4 | 300 |
| -1, 64 kB | 2.2, 2.2 | 9.4, 6.6 | 840 |
| -3, 64 kB | 2.1, 2.2 | 6.3, 5.6 | 840 |

With JSON, zstd took 15% of the servers' profile, which is more than the plan's 10 µs. Level -3 would
halve that, for about 300 bytes more. At list prices those bytes cost some fifty times the processor
time that they save, so we kept level 1. Where values are random, most samples shrink to 55 to
95%, the links rest, and zstd took 0.3 to 0.6% of the profile.

## Fewer entries

The plan had entries stay open for 40 ms, and a client send `Hurry` when its witness is late. But a
client cannot know that until a round trip has passed, and by then the entry has closed anyway. So
there is no such message from clients.

A fixed 40 ms would also delay an idle shard's lone write for nothing, and would have all shards
close together. Instead an entry that nobody waits for follows the *last* entry by a gap, drawn
from 38 to 50 ms. A write that the leader knows to need the log closes the entry at once, as before.
The leader does without the gap for a second when a named witness has missed a heartbeat, when a
follower has lacked a record, or when a replica says that the change feed reads from it.

At first it did so for as long as it sent whole entries. An overloaded follower misses records, so
that would have made five times the entries just when there was no time for them.

**What it costs.** Some writes need the log without the leader's knowing: one that a witness
refuses for a conflict that the leader no longer sees, and those in the 200 ms before a dead witness
is missed. In a busy shard they wait up to 50 ms longer than before. While the feed is followed, the
gain is lost.

## What the time is still spent on

Nearly all of it is waiting for memory. A shard is touched once in some milliseconds, and nothing of
it is in the cache by then. Raft, coding and applying come to about 11% of the profile, where
the plan's budget would be 7%. The largest parts are dropping witnesses' records (1.8%), keeping
sessions' replies (1.5%), and abridging and restoring. The sender used to look at
four windows and at Raft's progress after every request, and now looks only at those that an entry,
an answer or a tick concerns.

Each entry also makes about twenty `Matched` and `Committed` messages for clients, nearly all in
vain. Leaving them out would cost a write with a late witness another hop, so they stay.
