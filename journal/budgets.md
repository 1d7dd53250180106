# What one client can take: memory, ports, the shard's state, and its thread

A review reproduced three families of outage at a102b47. Our checks could not see any of them, for
one reason: the simulator has no memory, sockets or processor time, and the lab's clients were all
polite. Each test named below failed at a102b47.

## Memory that no budget counted, and strangers

| Cause | Fix | Test |
|---|---|---|
| A port with every place taken stopped accepting, so 1,024 silent connections kept a restarted node out. The same held for HTTP and Redis | A newcomer always gets in. The oldest stranger from the address that has the most is closed | `a_node_gets_in_while_strangers_hold_every_place`, `strangers_keep_nobody_out_of_the_redis_and_http_ports` |
| A closed connection's replies piled up in its inbox (3,773 MB on a node of 512) | The inbox closes with the connection | `replies_for_a_closed_connection_take_no_memory` |
| Each of 4,096 Rust clients could hold a frame of 16 MiB and a queue of answers | They share one budget, as Redis connections do | `native_clients_share_one_budget_for_their_buffers` |
| A lock copied its id into every key's header, even for a read-only user | The product is bounded, and a read-only step that is no ledger scan is not run | `a_lock_does_not_copy_a_long_id_into_countless_headers` |
| One byte of a list on the wire took 48 in memory, and a frame could hold a million messages | Lists are refused by their length, and frames must be cut as our client cuts them | `a_list_of_countless_keys_is_not_built`, `a_frame_of_countless_messages_reaches_no_shard` |

Found by reading, fixed, and without a test: sockets could use up the file descriptors that the
store needs; a stranger's unread `NOAUTH` replies counted against everybody's buffers; a slow
password hash gave up its turn when its connection closed, and ran on; and a client kept any amount
of replies to reads that nobody confirmed.

A shorter timeout or more places would only have raised the price for the stranger. A fixed quota
for each address would refuse a fleet behind one NAT. One wrong guess: "close a connection that
grows past an even share" is no bound. The shares taken while there were fewer connections add up to
the limit times a logarithm, so there is now a hard stop at twice the limit.

## Replies in the shard's state

A session's replies are kept until its client says that it has had them, and every apply batch
rewrites the state that holds them. After 1,000 pipelined reads of 16 kB, a node wrote 72 MB in 3 s
of near silence. `crates/sim/tests/small_state.rs` has the tests.

- **A cell for every reply.** Simple, but two more store operations for every write. Not built.
- **Apply batch only the sessions that changed.** That bounds the disk's work but not memory, and
  hosts would have to load many cells. Not built.
- **Have the client say so at once.** A client that vanishes never does.
- **A cell for each reply that does not fit** (built). The state has room for 4 MiB of replies, and
  one session for a quarter of that, which is about 28,000 ordinary ones. Those cost a comparison
  and a sum more than before, and the same bytes in the log. Any other reply, and those of a session
  that has been idle for some seconds, go to cells, and the state keeps only runs of their numbers.
  Witnesses need to know what is logged without reading the store, which is why the numbers stay.

That left the number of runs and of sessions, which a hostile Rust client chooses. Beyond 32,768
runs a session may leave no more gaps. Beyond 32,768 sessions, those unused for longest are
forgotten early, which can turn a repeat into `UNKNOWN` but never runs it twice. Sessions that claim
a birth in the future have a quota of their own, since forgetting one would move the horizon past
every honest client. A large state is also saved less often, in proportion. The break
`StoredReplyLooksNew` is caught by `stored_reply_answers_a_repeat`, and by the second random
schedule, since the simulator's small logs leave room for few replies.

## The shard's thread

Only scripts and long replies were paced. `EXISTS` of 60 large strings is short both ways and reads
60 MB, and `DEL` read every value of a hash. Tests:
`a_pipeline_of_costly_reads_holds_up_nobody_else` and `crates/commands/tests/costs.rs`.

**One request.** Reads of the store now count against the request's 5 million steps, at prices near
their measured cost. They are counted and never timed, so replies stay deterministic. They do not
count towards making a script long, so no script left the fast path for its few calls. `HKEYS`,
`HLEN` and `DEL` read names only.

**Many requests.** One queue for all that is not cheap would have put a player's script behind a
hog's thousand `HGETALL`s, and a queue for each client fails because a gateway is one client. So
requests are sorted by size, which is found by trying (`commands/src/effort.rs`). Up to about 30 µs
always runs. Up to about 0.1 ms shares four fifths of the thread with brief scripts. Up to about 5
ms gets half of it. More than that is long, like a long script: a third of the thread, warmed first,
no fast path, and never replayed. The first version read a value of 1 MiB only to find that it could
not afford it, once for each request of a pipeline, so the thread now remembers large cells.

**Deleting a large hash** moves its key's generation on, and the sweep deletes the old fields
(`keyspace/garbage.rs`). A range deletion in the store was the other option. It would need the same
in the log's format, the leader's tail and cache, and the simulator, and many range tombstones slow
every read of RocksDB. Generations needed no change outside `commands`, and work across shards.

A request on many overdue keys was run again after each expiry, which took the square of their
number. They are now expired in one pass.

`cargo run --release --example worst_requests` gives the most processor time that the shard's thread
took while another client waited for one answer. That is an upper bound on one hold. The machine had
a load of 40 to 120 on its 32 cores. "Before" is one run, and "Now" is two:

| Request | Before, in ms | Now, in ms |
|---|---|---|
| `HGETALL` of 75 MB, which is refused | 496 | 49 and 67 |
| `HMGET` of 100,000 fields, which is refused | 354 | 49 and 58 |
| A script of endless `HKEYS` | 394 | 75 and 77 |
| `HKEYS` of 100 values of 1 MiB | 113 | under 1 |
| `HSET` of 32,000 new fields | 87 | 81 and 95 |
| `MSET` of 16,000 keys with a tag each | 121 | 102 and 107 |
| `MGET` of 16,000 overdue keys | not reached | 87 and 102 |
| `DEL` or expiry of 100,000 fields | not reached | 10 at most |
| `DBSIZE` past 300,000 deleted fields | not reached | 135 and 143 |
| A pipeline of 100 `HGETALL`s of 75 MB | 10,000, and the shard stayed stuck for the rest of the run | 44 and 126 |
| A pipeline of 10,000 small `HKEYS`, where the wait is a queue of many turns | not reached | 232; up to 775 in earlier runs |

That left the largest requests at the 100 ms line, so the limits were lowered: 10,240 keys, 16,384
fields written, and 50 ms for a script. A step's nested lists now share one bound, so a forged one
cannot take long to decode.

**Deleted cells.** RocksDB passes tombstones unseen, at 0.2 to 0.5 ms for 1,000, until it compacts
them.

- `SCAN`, `DBSIZE`, the sweep and the search for vacant homes can stop anywhere, so they now stop
  among tombstones (`storage/src/store/resumable.rs`). The sweep mattered most: it starts over each
  minute, and passed every index entry that it had deleted. Test:
  `a_sweep_stops_among_deleted_cells_and_misses_no_key`.
- A walk over one hash cannot stop. After 600,000 fields had come and gone, `HKEYS` of the one that
  was left took 102 ms, and on a quiet store would have done so for ever. A walk that passes 16,384
  tombstones in a row now has its range compacted
  (`a_walk_past_many_deleted_cells_misses_nothing_and_has_them_removed`). Compacting whichever files
  are dense with tombstones would also fire on every workload with expiries. RocksDB's experimental
  conversion to range tombstones lets a read write, which we would not risk for wallets. Making the
  request wait for the compaction would cost it seconds on a busy store.

With all that, in two runs without link-time optimisation, at loads of about 30 and 60 on 32 cores,
the worst single request of `worst_requests` took 81 and 98 ms of the thread's time. `DBSIZE` past
300,000 deleted fields took 33 and 62 ms. `HKEYS` past 600,000 took 154 ms the first time and 27 ms
the second.

What is still short:
- Three requests are just over 100 ms by this upper bound. In one run at 751b9c7 on a quiet machine,
  `HMGET` of 18,000 fields took 106 ms, `HMGET` of 100,000 (refused) 103 ms, and `MGET` of 64 MiB
  across shards (refused) 104 ms. At a load of 80 on 32 cores they took 106, 110 and 201 ms. We have
  not traced whether each is one hold or several.
- The first walk over a hash that has lost more than about 400,000 neighbouring fields, with no walk
  in between, takes over 100 ms. So do the next ones, until the compaction ends.
- A replay may read up to 5,000 cold cells from the disk on the thread.

The fuzzer required a request to be replayable exactly if it was brief. A replay now has twice the
ration, so that no small difference can make recovery skip a completed write. The fuzzer therefore
requires that a brief request is replayed, that every replay that runs agrees with the first run,
and that replays too stay within 100 ms.
