# The server's files, in an order in which they can be read

A file that imports a file which imports it back cannot be understood first. We computed the graph
of imports between files, following re-exports, for `server`, `transport`, `storage`, `gateway`,
`client` and `pacing`. It had 12 groups of files that all reached each other, with 84 of the 159
files in them. The largest had 21 of the server's files. Now it has none, between files or between
top-level modules. Nothing enforces this, because Rust allows such cycles within a crate.

| Cause | What we did |
|---|---|
| `Server` held the feed and a restore's uploads, and their code took a `Server`. | `Server` moved to a new module, `node`, with the messages between nodes. The features lie above it and own their state. |
| A `mod.rs` defined the shared state, and also started the files that use it. | The state has a file of its own: `shards/host.rs`, `log/shared.rs`, `store/database.rs`, the gateway's `shared.rs` and `session/state.rs`. |
| The feed sent a worker closures over its replicas. | It sends a `FeedQuery`, which lists the three things that it asks. |
| A helper took the whole node to use two fields of it. | It takes those two. |

We did not use traits to turn a dependency round. Each would have had one implementation, and would
have hidden the cycle from the graph but not from the reader. Nor did we split the server into
crates, which would enforce the order but lengthen the build.

## Encodings

A backup's marker and its confirmation were logged as digests, with their kind in the low two bits
of the id. They are now ops of their own, added at the end of the list so that existing logs read as
before. An old marker replays as a digest that nobody asks for. Older nodes cannot read the new ops,
so the wire version rose. The pause of a backup is now tied to the leader's epoch, and no longer to
a counter that was kept for statistics.

Two packed forms stay, each written and read in one place. An item of a frame has its shard and its
addressee in one varint, because most messages are under 20 bytes. The log gives a replica an even
and an odd group number, because those are on disk; no code tests the parity any more.

## Crates, and code by hand

`nix` replaced 15 of 39 `unsafe` blocks, and `hex` one helper. raft-engine already brings both, so
the build gained no crate. These stay by hand:

| Code | Why |
|---|---|
| The pool for reads that wait for the disk | Each thread keeps a Lua executor and a lowered priority, which tokio's blocking pool cannot give it. |
| The snapshot throttle, the backoff between dials, the feed's signal handler | Each is a dozen lines or so, and no crate that we build already has it. |
| The Redis client of the operator's tool | It must recognise a TLS alert, and stream a page of the feed without building it in memory. |

We deleted seven statistics that nothing read, and the identity of an admin caller, which nothing
used.

## Size

These are lines of code without tests, comments or blank lines, all formatted at 100 columns.

| | a102b47 | Before this change | After it |
|---|---|---|---|
| `server` | 5,855 | 7,951 | 8,109 |
| `transport` | 2,166 | 2,587 | 2,592 |

So both are larger than at a102b47. The change feed is about 1,350 of the server's new lines. Its
other new files bootstrap a cluster by hand, sample the node's load, keep recent statistics and
restore very long values. The transport's new files bound what unauthenticated connections can take,
and give each pair of nodes one shared connection. This change itself added imports for the new
files, and wrapped long strings. We did not time it by itself: on a write's way it adds a few
comparisons in assertions and one pointer hop in reads of the store, and removes one atomic addition
for each read of a socket.
