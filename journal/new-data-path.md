# A new data path: the plan

This is the plan from which 0.3.0 was built, as it was written beforehand. Figures are *measured* on
0.1.0 (063d21b) or on throw-away prototypes of it, or else called *estimates*. The code that is
described is that of 0.2.0. [A later section](#what-each-step-gained) says what was built, and what
it gained.

## The problem

A write with its token and its read takes about 185 µs of processor time over five regions, and
[at peak](peak-at-0.1.0.md) we have no slack. It sends 3,600 bytes between regions, and that traffic
is the larger part of a studio's bill. No function stands out in a profile. Three earlier attempts
([cpu](cpu.md), [work-for-each-request](work-for-each-request.md), [data-path](data-path.md)) took
what local changes could give.

| | 0.1.0, measured | Must reach | Aim, estimated |
|---|---|---|---|
| µs a write, in `scripts/bench-in-ram 100000 24` | 175 to 188 | half | 70, then 60 |
| p50 over the floor in that run, ms | 10 to 16 on a quiet host | half, and p99 too | 3 |
| Writes a second that those 32 cores hold | under 140,000 | 200,000, in no more memory | 250,000 |
| Bytes a write between regions | 3,600 | 2,650 | 2,500 |
| The same with `--values json` | as above | 1,400 | 1,150 |
| Disk space with `--values json` | | 60% | 50% |
| Cost of compression where nothing compresses | | 3% | 1% |
| 256 shards against 32 | | 10% more | 6% more |
| Forty machines, p50 at 600,000 writes/s, ms | 27 to 45 | half, and 1,200,000 writes/s held | 10 |

TLS and passwords may add 10%. Uneven traffic, 2.4 reads a write and four connections a region must
be as quick as the reference workload. No promise may get weaker.

## The roofline

These are measured unit costs, and estimated shares of a write at 75,000 writes/s, on five nodes
that each work in rounds of 1 ms.

| What cannot be avoided | Unit cost, µs | A write, µs |
|---|---|---|
| The application's sockets | 12.5 for a request alone in its packet, 5.2 with four, 2.7 with sixteen | 14 |
| Five stores | 2.8 to insert, flush and compact | 14 |
| Running the commands | 9.3 for a purchase, 1.2 for others | 6.5 |
| Five logs | 72 to 90 for a write and its sync, from 8 to 64 kB | 5 |
| Parsing, hashing, copying, checksums | 0.12 to copy and check a request | 4 |
| Links | 9 to 12 for a send and its receipt, from 280 B to 32 kB | 3 |
| Waking threads | about 40 | 2.5 |
| **In all** | Forwarding within a region adds about 7 | **49** |

A skeleton confirmed it. It had one thread a node, one batch for each peer every millisecond, and
our real commands, Lua and store, but no shards, faults, retries or budgets. At 30,000 writes/s it
took 69 µs in each of three runs, where 0.1.0 took 199 to 210 in turn with it. Its p50 was 3.5 ms
over the floor, against 8.5. Neither ran on real machines, or for long enough to compact.

**Three of those rows are paid for each round of each thread, whatever it carries.** A wake-up, four
links and a sync come to about 160 µs. At 100,000 writes/s on five nodes, each thread that a node
keeps in rounds of 1 ms therefore adds an estimated 8 µs to a write, or less on a RAM disk. So the
number of busy threads must follow the load, and not the number of cores.

## Today's path, and where the time goes

1. **Gateway** (`gateway/src/connection.rs`, `session/`). A task on a network thread parses a
   command into an owned `Command`. It checks the node's lease, dates the command's arrival, and
   reserves a place for the reply.
2. **Driver** (`driver/src/shards/`). It reads the clock, asks the transaction coordinator whether
   the connection has something ahead, and locks the shard's sessions. If another node owns the
   shard, the command is forwarded, and this step runs again there.
3. **Client** (`protocol/src/client/`). It finds what the write follows on its keys and lines, sets
   the deadline, encodes the request and makes a `Pending`. A read is cloned, and probes every
   voter.
4. **Transport** (`transport/src/link.rs`). Each message is encoded into the link's queue, under a
   lock for each. A writer task takes the queue every round, or every second one when it is busy.
5. **Inbox** (`server/src/shards/inbox.rs`). The receiving network thread walks the frame to learn
   which workers it concerns, and each of those walks all of it again. The driver walks it too.
6. **Witness** (`replica/witness/`). It decodes the request, which allocates its keys, and copies
   the bytes twice: into its arena and into its open batch. Closing the batch copies them again.
7. **Leader** (`replica/leader/pipeline/`). It makes an owned request, and looks up the cells, the
   home, the token and the conflicts, each in a table of its own. It appends to the open entry,
   which closes within 10 ms, or at once if somebody waits for it.
8. **Log** (`storage/src/log/writer.rs`). Each shard that was touched makes a `Save`, and each
   `Save` rewrites the shard's record in the catalog. After the sync the log thread wakes the
   worker, which only then queues `Recorded`, for a network thread to send.
9. **Followers** decode each entry into a buffer of its own, save it, and send `Matched` to its
   clients. Once it is committed they drop its records one by one, and later the **store** takes it.
10. **The answers** are decoded one at a time, each under its shard's lock, and the reply goes to
    the connection under another lock.

| Part | µs, measured at 40,000 writes/s | Budget, estimated |
|---|---|---|
| Kernel and clocks | 42 | 24 |
| Gateway | 8.5 | 4 |
| Client | 13.6 | 4 |
| Links, decoding and tokio | 9.6 | 2 |
| The worker's loop, with its scanning and coding | 19 | 2 |
| Witnesses | 8.6 | 2 |
| Raft, applying and the leader's bookkeeping | 14.2 | 5 |
| raft-engine and the catalog | 10.7 | 2 |
| The leader's lookups | 12.6 | 3 |
| Commands and Lua | 12.2 | 8 |
| The store | 13.8 | 12 |
| The rest | 8 | 2 |
| **In all** | **173** | **70** |

A write and its read made 67 allocations, 196 copies of 128 B or more, 49 readings of the clock and
9 messages between regions. A witness's batch held under four records. With 256 shards at 100,000
writes/s, a shard gets 0.4 writes a millisecond, so **whatever is done once for each shard and round
is then done for each write.**

The median's excess over the floor is nearly all waiting. At 20,000 writes/s, 5.8 ms were traced:
1.8 in links' queues, 1.8 in sockets and proxies, 0.5 in the inbox, 1.0 from the worker to the log
and back, of which the sync took 0.1, and 0.7 at the gateway. Three kinds of thread each gather work
by a pacer of their own, and a write waits for every one.

Of 3,565 bytes between regions, values in entries are 1,474, the rest of entries 433, requests
1,116, reads 422 and answers 120. A value crosses six times, though only four regions lack it.

The disk takes 4,150 bytes of log batches, 1,800 of flushes, and 920 for writing the log's last
block again with each batch. Reports left those 920 out until 0.2.0, along with the copies that
purges make. So `disk_bytes` of 0.1.0 is too low, and comparisons with it should use `write_bytes`
in `/proc/PID/io`, on a real disk.

## The target

The protocol stays as it is: a Raft group for each shard, named witnesses, sessions and commit
rules. What changes is the unit of work, which becomes **all that one worker has for one peer in one
round**.

### Workers and threads

A *worker* becomes a state machine with no IO, in `crates/protocol`. It owns a fixed set of shards,
and for each of them both the replica and this node's sessions. So the lock on each shard's sessions
goes, and so does the trip through a link when a client and a replica share a node. The server and
the simulator both drive it, and the simulator's own routing (`sim/src/world/hosting.rs` and
`gateway.rs`) is deleted.

```rust
impl Worker {
    pub fn handle_commands(&mut self, cx: &mut Round, from: GatewayThread, commands: Commands);
    pub fn handle_section(&mut self, cx: &mut Round, from: NodeId, section: Section);
    pub fn handle_synced(&mut self, cx: &mut Round, number: u64);
    /// Flushes the shards that were touched or are due, and looks at no others.
    pub fn end_round(&mut self, cx: &mut Round);
    pub fn due_us(&self) -> u64;
}

/// Reused from round to round, so that a plain write allocates nothing here.
pub struct Round {
    /// Read once, after the round's input has been taken.
    pub now: Now,
    pub to_peers: ByPeer<SectionWriter>,
    pub to_gateways: ByThread<Outcomes>,
    pub save: RoundSave,
}

pub struct RoundSave {
    pub number: u64,
    /// The accepted records of all the worker's shards.
    pub records: Vec<u8>,
    /// Only for the shards that have entries, a vote or a compaction.
    pub shards: Vec<(ShardId, Save)>,
    /// Already encoded, and sent by whichever thread sees the sync end.
    pub once_synced: ByPeer<SectionWriter>,
}

/// One round's commands from one gateway thread, back to back in one buffer.
pub struct Commands { pub bytes: Bytes, pub heads: Vec<CommandHead> }
pub struct CommandHead {
    pub shard: ShardId, pub stream: u64, pub ticket: u64, pub arrived_after_us: i64,
    pub program: Range<u32>, pub keys: SmallVec<[Range<u32>; 3]>,
}
```

In the end there is one kind of busy thread. A round of it reads its sockets, parses commands, runs
its workers, hands their saves to the log, and writes each socket once. It then sleeps out the round
by the one pacer that is left. Commands and sections for another thread's workers cross in one
buffer a round. Workers and connections are packed onto as few threads as stay under about 60% busy,
which makes today's [lending](extra-threads.md) the general rule.

The log keeps its thread, since a real disk's sync must not block sockets. It has no pacer, and
writes `once_synced` to the links itself. The store, the helpers that read cold data, and the node's
thread stay. A write then waits for three rounds, or for five if its connection and its shard are on
different threads, where today it passes nine queues.

### Sections

The frame, its checksum, the receipts and the lanes stay. A frame of the client lane holds sections
in place of items.

```text
section   = kind | length | first shard | runs            all numbers are varints
Requests  run = shard | session | view | first seq | count | (flags | length | request) ...
Reads     run = shard | session | view | first ticket | count | (length | read) ...
Results   run = shard | replica | view | count | (seq or ticket | index | rule | reply) ...
Recorded  run = shard | replica | term | session | first seq | count
Probes    run = shard | ticket           Probed run = shard | replica | term | ticket
Appends   run = shard | replica | term | previous | commit | entries, whole or with references
Matched   run = shard | replica | term | index
Other     run = shard | any other message, as today
```

Each node tells its peers which shards share a thread, and a section holds the shards of one such
set. So the receiver routes it by its first shard alone. Old news costs only a hand-over, since a
worker passes on the runs that are not its own. A field that equals the previous run's is left out,
by a bit in the run's first byte. Appends keep the log lane and its stripes, so that a stalled log
still holds up nothing else. Forwarding uses `Requests` and `Results`.

A request keeps today's encoding, so witnesses' stored records stay readable and the deadline stays
last. `RequestView<'a>` reads its id, deadline, date and keys in place. The witness and the leader's
plain path use only that, and a request becomes an owned value only if it has to wait.

The client keeps its pending requests in a ring by sequence number, each a small fixed record with
a slice of the round's buffer. A `Recorded` run sets one bit in each. A request that follows nothing
and has the rule `Fast` completes there and then. Every other goes through `client/completing.rs`,
which stays the one statement of the rules.

### Records, entries and bytes

**Records go into one stream for the node.** A round saves one batch, of `(shard, replica, term,
request)` runs, and the catalog keeps one span for the stream. A shard's catalog record is written
only when its entries or its vote change. The witness's index points into that batch, which replaces
the arena. When few of an old batch's records are still needed, they are saved again at the head.

**Entries stay open for longer when nobody waits.** Going from 10 to 40 ms saved 3.6 µs, which
suggests that an entry costs about 90 µs over five replicas. So an entry closes at 64 writes or
40 ms. A client whose witness is late sends `Hurry`, which closes it at once. With 256 shards an
entry then has about 16 writes, against about 50 with 32, for an estimated 4 µs more a write.

**An entry refers to records on the wire.** For a follower that the client asked to record a write,
the leader sends `Copy { session, seq, offset, length }` in place of each long run of the entry that
is also in the request. That covers values, and keys within cells' names. The follower rebuilds the
entry before Raft sees it, so nothing on disk changes. This saved 730 bytes in the skeleton.

**A script travels as its hash** once the receiver has said that it holds the source, which saves
125 bytes. The receiver puts the source back before it records anything. Those two changes leave
2,710 bytes. Shorter answers, and cells' names that omit the previous one's tag, are to save the
estimated 200 more.

**Links compress with zstd, as a stream for each connection.** On [our JSON
values](../docs/benchmarks.md#the-reference-workload), zstd gives 1.8 to 1 for a value alone, 3.3 for
4 kB of them and 4.1 for 32 kB. lz4 gives 1.4, 2.0 and 2.3. About 1,850 of the remaining bytes are
values, so compressing each alone would leave an estimated 1,650 bytes, and lz4 in batches barely
1,400. A link that gains under a tenth sends plain frames, and tries again on one frame in 64. The
estimated cost is 10 µs a write where data does compress. In the store, values of 750 B are
compressed one by one, where zstd gives 2.1 and lz4 1.5, so only zstd reaches 60%.

## The rules that safety needs

Each new rule gets a scenario and a deliberate break. The old breaks must still be caught.

1. **Nothing is counted across shards.** Every answer names its shard, replica and term, even where
   a bit says "as before". One sync or one probe may serve many shards, but no term does.
2. **A section changes no decision.** Each record still passes every test in `Replica::record`: it
   is new, the replica is sure, the term has a leader, the date is recent, the deadline allows the
   fast path, the session is admitted, and nothing conflicts. A `Recorded` run never spans a
   refusal, and a refused request is not saved, or a restart would take it for a record.
3. **An answer follows its sync, and every earlier one.** That includes the answer to a repeat. The
   log's sequence number rises, and the [members note](members-note.md) is saved, before any answer
   leaves. A failed sync or a stale disk drops all of `once_synced`.
4. **A backup's pause holds back `once_synced` too.** Today it catches those answers because they
   pass through the worker after the sync. The marker must wait for those that are under way.
5. **A receipt goes ahead of a connection's data**, whichever thread writes it, and is checked
   before any section behind it is routed. The check for a reverted machine still precedes each
   save.
6. **A probe confirms only reads that began before it was sent**, and only a sure replica answers. A
   fast read still needs a committed cutoff ahead of the leader's clock.
7. **One reading of the clock must err on the safe side.** A command's arrival is dated no later
   than it was, and a reading of a peer's clock no earlier than it came. The leader judges
   [deadlines](../docs/protocol/deadlines.md) and cutoffs, and the gateway its lease, by a time read
   after the input was taken. So a round takes no more input once it has read the clock. A long
   script still has its own timer.
8. **A line stays in order across threads.** A connection's commands reach a worker in the order
   sent, also while either moves to another thread. A command that is behind a transaction in its
   [line](order-within-a-tag.md) must wait for it. Every command passes through one dispatcher,
   which [asks the workers](workers-own-sessions.md) what a transaction must wait for.
9. **A record goes only when the committed log has made it needless.** A batch of the stream goes
   only when all its records have, or their copies are synced. A record is loaded only into the
   replica that made it, with its own term, whichever worker has the shard now. A gap in the stream
   is damage, as a gap in a shard's batches is today.
10. **A follower acknowledges only an entry that it has rebuilt and checked** against the leader's
    64-bit hash of the whole. If it lacks a record, or the hash differs, it takes the message for
    lost and says so. The leader then sends whole entries to it for a second. Repeats, catching up,
    and writes that wait for the log are always whole, so a miss cannot recur for ever. A witness
    may keep refused requests in memory for rebuilding, but never lists them for a new leader.
11. **A record is complete by itself.** It has its script's source. A receiver that lacks a source
    neither records nor runs the request, and asks for it whole.
12. **A round is bounded, and so is what it pins.** Heartbeats go first, and each kind of input has
    its portion. A shared buffer is charged in full while any request holds it, and a request that
    is sent again gets a copy of its own. A frame's size is checked before it is decompressed.
13. **What 0.1.0 and 0.2.0 stored still opens**, with witnesses' batches in their old places. They
    are read there, and go as their records commit.

Compression before TLS lets the sizes of packets tell something about their contents, to somebody
who can both write values and watch the link. `docs/security.md` must say so, and how to turn it
off.

## The steps

Each step lands alone, replaces what was there, and leaves one path. Paths are under `crates/`.
Steps of one stage own different files, and touch another's only to change a call. Gains are
estimates against the 173 µs above. Where a prototype measured something, that is in brackets.

**Stage 1.** Stage 2 waits for step 1 alone. So that step first lands the types above, and changes
no behaviour.

| Step | Owns | Gain | Shown by |
|---|---|---|---|
| 1. The `Worker` with no IO, which owns sessions and replicas, with `Round`, `Commands` and the section writers as thin covers over today's messages. Rule 8. | new `protocol/src/worker/`, `driver/src/shards/`, `server/src/shards/{worker,hosted,outgoing}.rs`, `sim/src/world/` | 5 µs, from locks, clocks and idle shards | Every break is still caught. Idle cost with 256 shards. |
| 2. One cached record for each tag, with its home, conflicts and small cells. A round's tags are fetched ahead. | `replica/leader/tail/{cache/,overlay.rs}`, `replica/leader/shard/{homes,conflicts}.rs` | 10 µs (the skeleton's lookups took 2.3) | The leading node's time, also with `--cold-players`. |
| 3. Compression of links and of the store. | `transport/src/{connection,frame}.rs`, `storage/src/store/tuning.rs` | Over half the bytes, with JSON | `wan_bytes` and `cpu_us` with both `--values`. Disk space after a preload. |
| 4. Cheaper commands: no allocation for effects, and fewer copies into and out of Lua. Then hashes, sorted sets and values of 100 kB. | `commands/` | 4 µs (a native purchase saved 4.7) | `execution_cost`, `collection_cost`. |
| 5. The gateway parses into the round's buffer, and takes outcomes a round at a time. | `gateway/` | 4 µs | The network threads' time, with 4 and 400 connections. |
| 6. Histograms of each wait, for one write in 256. Find why four connections a region have a p99 of 130 ms on twenty nodes, against 18 with 400. | `server/src/http/metrics.rs`, `driver/src/stats.rs`, `lab/src/bench/` | None | The waits add up to the generator's mean, within 1 ms. |

**Stage 2.** Step 7 first lands the messages that the others need: `Hurry`, and an append with
references and its refusal. Step 10 sends `Hurry` from step 9's files, by one call.

| Step | Owns | Gain | Shown by |
|---|---|---|---|
| 7. Sections on the wire, `RequestView`, and scripts by hash. Rules 1 and 11. | new `protocol/src/section/`, `protocol/src/{message/,peer_form.rs}`, `transport/src/{frame,link,pair}.rs`, `server/src/shards/inbox.rs` | 22 µs and 200 bytes (one shard a thread, a bound for this and step 8, saved 31 and 42) | `cpu_us` with 32 and 256 shards. |
| 8. The stream of records, and `once_synced`. Rules 2 to 4, 9 and 13. | `replica/{witness/,saving.rs}`, `storage/src/log/`, the simulator's disk | 14 µs and 1 ms (no decoding or index in witnesses saved 4.3) | Saves a write. The power-cut tests and the released data. |
| 9. The client's ring, and probes of the named witnesses first. Forwarding in runs. Rules 6 and 12. | `protocol/src/{client/,forwarding/,line/}` | 12 µs (fewer probes saved 3.5) | Allocations a write. Two nodes a region against `--routing cluster`. Reads' p99 with a region down. |
| 10. Longer entries, `Hurry`, and ticks only for shards that are due. | `replica/leader/tail/mod.rs`, `replica/leader/pipeline/write.rs`, `replica/raft/` | 7 µs (3.6 with 16 shards) | 256 shards against 32. `experiment regions-down`, `feed` and `hot-key`. |
| 11. References in entries. Rule 10. | new `protocol/src/references.rs`, `replica/leader/replication/`, `replica/peers.rs` | 850 bytes (730 for values alone) | `wan_bytes`, and the share of misses under `stall-log`, loss and reordering. |

**Stage 3.**

| Step | Owns | Gain | Shown by |
|---|---|---|---|
| 12. One kind of thread, one pacer, and threads by load. Rules 5 and 7. | `pacing/`, `transport/src/{io_pool,connection}.rs`, `server/src/shards/{threads,lending}.rs` | 18 µs, and half the p50 (quicker pacing alone took it from 10.4 to 5.4 ms, for 15 µs more) | Context switches and packets a write, the fast share, and TLS. Then five or ten machines. |
| 13. A flat log in place of raft-engine, only if the log still takes over 5 µs. Entries on disk could then refer to records. | `storage/src/log/` | 5 µs and 1,100 bytes of disk (8 and 9 µs, before step 8) | All of `storage/tests/`, unchanged. This is the riskiest step, since [every guard](write-ahead-log.md) is built anew. |
| 14. 256 shards by default, and the run on forty machines. | `server/src/cli/`, `docs/` | None | The table of targets. |

The gains add up to about 100 µs, and halving needs 87 of them. They overlap, so expect to need all
of steps 1 to 12. Beyond 70 µs, what is left is mostly the kernel and the store. Apply batches five
times as large took the store from 2.8 to 2.2 µs a replica, and matter more with 256 shards. A build
guided by a profile saved 19 µs in two runs and nothing in a third. Try it last, since a plain
`cargo build --release` would need the profile in the repository.

### How to measure

Run `scripts/bench-in-ram 100000 24` on the step and on its parent in turn, at least three times
each, with link-time optimisation and nothing else on the machine. Record every run, with `cpu_us`,
both latencies, `fast_percent`, `refused` and the bytes. Like runs differ by 10%, so a gain under
5 µs needs a count beside it, such as allocations or saves a write.

The pacer turns part of every saving into shorter rounds, which hides it from `cpu_us`. So report
time and latency together, and also the highest rate that is held with none refused.

## What was weighed and left out

| Option | Why not |
|---|---|
| Few Raft groups, each with many shards | It removes the cost of a shard outright, but growing would then split groups, with their sessions, tokens and witnesses. Come back to it if step 10 misses the 10%. |
| A column of keys' hashes for witnesses | It would add about 50 bytes between regions, and witnesses would have to trust it. Hashing three keys in place should cost under 0.1 µs. |
| Merging the threads first | Tried alone, it saved 1 to 2 µs, p99 rose, and only 91 to 95% of writes were fast. The cause is not known, and step 12 must find it. |
| A link for each pair of threads | It saves a hand-over, but multiplies packets, which [hurt on forty machines](forty-machines.md). Step 12 should build both and compare. |
| Letting followers run the commands | The entry would shrink to ids, but all five replicas would pay for lookups and Lua. |
| io_uring for sockets | It measured 12.3 to 13.4 µs a request, and epoll 12.0 to 13.6. The cost is TCP's own. |
| Ingesting files into RocksDB, or a vector memtable | They measured 3.0 and 3.7 µs a replica, against 2.8. |
| Relays or erasure coding | Every region stores every value, so four crossings remain. |

## What each step gained

**Step 1.** Its gain by itself was not established, and it may have cost time. 256 shards took 19%
more a write than 32 at 40,000 writes/s, and 2.8 times as much when idle, so step 14 keeps the
default. See [workers-own-sessions](workers-own-sessions.md).

**Steps 10 and 11, and the links' half of 3.** References saved an estimated 730 bytes, and fewer
entries 124 bytes and 3% of the time. JSON values send 980 bytes, for 12% more time. Clients send no
`Hurry`, since it would come too late. See [entries-between-regions](entries-between-regions.md).

**Steps 7 and 9.** Scripts as hashes, fewer probes and shorter heads saved about 200 bytes a write.
The time fell by only about 3 µs, since it is spent waiting for memory and not on objects. Sections
were not built, since a round has too few messages for runs. See
[client-and-wire](client-and-wire.md).

**Steps 2 and 4, and the store.** Leaders' reads of RocksDB fell by 2 to 3.5 µs, inserts by 1.3 and
flushes by 1. JSON takes 55% of the space in the store. The changes to commands and the fetching
ahead were lost in the noise. All three budgets were missed. See
[leader-and-store](leader-and-store.md).

**Step 8.** The stream of records saved about 7 µs a write with 32 shards, and 10 to 14 with 256. It
saved no bytes of disk. Lingering records are moved to their own shard's batches, the arena stays,
and rule 4 proved needless. Step 13 was not tried. See [stream-of-records](stream-of-records.md).

**Steps 5, 6 and 12.** One pacer and threads by load saved 12 to 16% in two noisy pairs of runs.
Network and shard threads remain two kinds, and the budgets for them and for TLS were missed. The
tail with four connections came from forwarded reads, and is gone. See
[pacing-once](pacing-once.md).

## Review

This covers the workers, the dispatcher, the client, the wire and the pacer. No wrong answer, lost
write or hang was found. All runs were on a crowded machine.

| What was tried | What happened |
|---|---|
| Connections pipelined reads, scripts, `ONCE`, transactions and long `ECHO`s, cut at random bytes. Each reply was compared with a model, up to the connection's first error. There were two nodes a region, bursts of load, and 52 pauses, kills and hung disks. | All 331,576 replies were right, 67,821 of them on two cores. The only errors were closed connections. |
| A busy node was stopped for 13 s, with writes under way, in its sockets, and on connections that it had yet to accept. | None of 360 overwrote a later write. Nor did any after a region was cut off for 30 s. |
| `onetrip-lab check` with two nodes a region, and 3,900 new schedules. | Every promise held. |
| The tests of pacing, transport, the driver, the gateway and the server's shards ran 45 times each, partly on two cores. | None failed. |
| The dispatcher was made to send commands without a known date. | The rewritten test of a gateway's wrong clock failed, as it should. |

The break `PassedOnIsNotWatched` had no scenario, and now has one. A plain command between two
trades usually joins their attempt, so the story uses one that waits for its stamp.

**Refusals at 8,000 writes/s with JSON did not recur.** They had been seen once. In three runs
beside 0.2.0, on 32, 8 and 6 shared cores, neither version refused anything. The medians over the
floor were 70, 84 and 80 ms, against 40, 41 and 106.

**But loading JSON in bulk takes about half as much processor time again as in 0.2.0.** Preloading
60,000 players took 16.8 s of it against 11.5, while random values took 12.2 in both. Side by side
on six starved cores it took 35 s, against 23 with `compress_links = false` and 22 in 0.2.0. So the
cause is the links' compression. In two of four other starved pairs the load all but stopped, at a
tenth of 0.2.0's progress or less. That may be what caused the refusals. A node could stop
compressing while it is short of cores, which would cost traffic just at the peak. It was not tried.

**One race was found by reading, and not seen in 16 tries.** When rounds end, a network thread may
begin to wait for a reactor just before that is given to another thread. Its own reactor then goes
unserved until a task runs on the first, which the gateway's pulse sees to within 100 ms.

## A mistake of method

Most steps were profiled in incremental builds, which leave small functions uninlined across crates.
That made their profiles flatter than the real program's, and hid gains from comparisons with 0.1.0.
One such run, with the whole lab on two cores at 2,000 writes/s, had a median of 1,757 ms over the
floor. A plain release build then gave 9 ms, and 0.1.0 without link-time optimisation 38 ms beside
it. [cost-of-0.3.0](cost-of-0.3.0.md) has the figures to go by.
