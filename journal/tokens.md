# Keeping ONCE tokens for next to nothing

## The problem

A studio sends every write under a fresh token. At 600,000 writes a second and ten minutes' life
that is 360 million live tokens, 45 million on each node. At a102b47 each was a stored key, an entry
in the expiry index, a read at the leader and two logged deletions, on five replicas. It raised a
write's cost from about 130 to about 200 µs, and one machine collapsed at 100,000 writes a second
([data-path-baseline.md](data-path-baseline.md)). The aim was about 1 µs and some tens of bytes for
each replica, no disk read for a fresh token, and no work for each token when it expires.

## The design

`crates/protocol/src/tokens/mod.rs` describes it. In short, a token is a record of about 40 bytes in
a pack of 16 kB, each replica has an index in memory from token to pack, and packs are dropped a
period at a time. A command still sees a token as a hidden key, so transactions lock and carry
tokens as before.

| Question | Chosen | What lost, and why |
|---|---|---|
| Where do tokens go? | Packs, which each replica builds from the log | A store key for each token, under a prefix for its period, makes expiry free but still costs an insertion, a flush and compactions on five replicas, and a lookup for each period. A pack for each log entry has one token at low rates. A pack for each apply batch differs between replicas, so `verify` would fail. None of these was built. |
| Who has the index? | Every replica | Only the leader needs it, but reading 8.6 million tokens back took about a second of processor time. A new leader with 45 million would answer no write for seconds. A follower pays 0.2 µs a token instead. |
| A filter or an index? | An index, 10 bytes a token | A filter for each period takes 2 bytes, but ten of them at that size send about one fresh token in a hundred to the disk, and a repeat must still be found among thousands of packs. Not built. |
| What is a period timed by? | The shard's age ([why](wrong-answers-of-tokens.md#a-replay-was-given-another-clock-than-the-first-run)) | A wall clock that leaps drops tokens early. |
| What if the index outgrows its 6% of memory? | New tokens are kept loose, as keys | Refusing writes turns a long `once_ttl_s` into an outage. The loose form was needed anyway, for locked tokens and for old backups. |

**The index was built twice.** `cargo run --release --example token_index_cost` fills it with 45
million live tokens. These are processor times for 32 shards, on a virtual machine that had twice as
many busy threads as cores, so they are high.

| | Memory | To add a token | To find that one is fresh |
|---|---|---|---|
| A queue of hashbrown tables | 469 MB | 0.52 µs | 2.3 µs |
| The same, three quarters full | 528 MB | 0.56 µs | 1.9 µs |
| The same, with half as many tables | 528 MB | 0.64 µs | 1.5 µs |
| A queue of plain arrays, read ahead, filled 16 tokens at a time (chosen) | 498 MB | 0.19 µs | 1.4 µs |

None of ten million fresh tokens needed a read in any of them. Only the leader looks a token up, so
the index costs about 0.5 µs a replica. I guessed wrongly twice about the lookup: neither a tighter
loop nor asking for huge pages changed it. It waits for memory once in each of about seven tables. A
single table whose stale entries count as empty would wait once, but needs resizing and wrapping
pack numbers; that is the next thing to try if 1 µs at the leader matters.

**On the way.** The request carried its token twice, and now carries it once. The fingerprint of the
command was SHA-1, which took 1.1 µs a write in a profile, and is now XXH3, which took 0.15. It only
has to catch a mistake. The token's own hash must also withstand chosen tokens, so it is SipHash. A
witness remembered the hashes of two keys and decoded any longer request again to drop it; a
purchase with its token has three. The token stays a key for conflicts, because two different
commands under one token must not both be fast.

## Results

The machine was shared and overloaded throughout (load 50 to 90 on 32 cores), and the processor time
of a whole write varied by 200 µs between like runs. So these are byte counts and shares of a
profile. **The effect on a whole write's processor time at 100,000 a second was not measured here.**

`scripts/bench-in-ram 8000 6 --set shards=4 -- --players 20000`, with and without `--no-once`; three
alternate runs of each, before (801cf98) and after:

| Bytes for a write and its read | Without ONCE | With ONCE | The token |
|---|---|---|---|
| Between regions, before | 3,618 to 3,707 | 4,639 to 4,710 | about 1,030 |
| Between regions, after | 3,689 to 3,749 | 3,889 to 3,949 | about 210 |
| To disk, before | 4,000 to 4,064 | 5,340 to 5,378 | about 1,340 |
| To disk, after | 4,009 to 4,045 | 4,302 to 4,351 | about 300, or 60 a replica |

Those runs are too short for much of the store to be flushed, so the disk figures are mostly the
log's.

In one six-second profile of each version at 12,000 writes a second, the functions that hash, pack,
index and find tokens took 3.0 µs a write over all five replicas, not counting the allocator or
copies. The threads that apply apply batches to the store took 38 µs a write, against 71 before.

**It levels off.** One node with `once_ttl_s=5` and `memory_mb=400` took 15 million tokens in 150 s,
which is about 600 MB of records. Its store stayed between 27 and 59 MB, its index at 8.4 MB or
less, and no request waited for the disk. The process was at 181 MB and still growing slowly,
probably as the store's cache filled.

**A restart reads every token.** With 8.6 million in the page cache, one node answered again after
0.8 s, and 88,000 repeats all got their first reply. A full node should take about five times that,
and longer from a cold disk; that was not measured.

**Past its memory.** With `memory_mb=200`, the index stopped at 6.9 MB and 1.8 million of 2.4
million tokens went loose. After a restart, 26,000 repeats all got their first reply.

## Safety

A drop names no keys, so two rules stand in for conflicts: nothing is dropped before the barrier,
and a write whose token lies in a period whose drop is uncommitted is not fast. The model
(`crates/model/src/tokens.rs`) checks both, and that a token lasts its life across failovers. In the
simulator, writes now compete for a token that lives for half a second, and settings vary so that
tokens are packed, loose or both. Five deliberate breaks are each caught by a random schedule and by
a scenario: `FastBehindTokenDrop`, `DropTokensBeforeBarrier`, `DropTokensEarly`,
`InheritedTokensUnseen` and `LooseTokensUnseen`.

The first version gave `Cells` a method for finding tokens, with a default. A wrapper that did not
pass it on made every token look fresh, which the simulator showed at once. The leader's view now
answers for a packed token at the token's ordinary cell, so a wrapper has nothing to forget.
