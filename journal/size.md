# Why the core is half as large again

We hoped that the protocol, the transport and the server together would be no larger than at
a102b47. They went from 16,984 lines to 26,786. These are lines of code without tests, comments or
blank lines, with both commits formatted at 100 columns.

| Part | a102b47 | 56c09de | What the growth bought |
|---|---|---|---|
| `protocol`: the leader | 2,556 | 6,089 | Leaders that finish trades among themselves, and reads without locks (1,170 lines). Placement by load and health, tokens in packs, FLUSHDB, limits on costly requests, and a paced catch-up. [Splitting it into parts](splitting-the-leader.md) added 624. |
| `protocol`: the rest of a replica | 2,003 | 2,651 | One owner for Raft, the feed's reads, and a log that is kept for an absent node. |
| `protocol`: forwarding and tokens | none | 772 | A log stall no longer slows players behind a load balancer, and tokens are cheap to keep. |
| `protocol`: transactions' clients | 1,204 | 1,829 | Trades in one round trip, and pipelined reads across shards. |
| `protocol`: the node | 1,065 | 1,607 | Judging its own load, safe vouching for disks, and an explicit bootstrap. |
| `protocol`: the client | 1,168 | 1,445 | Acting as a shard's owner, and admission by shard. |
| `protocol`: messages, entries and breaks | 967 | 1,662 | What the rows above send and store, and a deliberate break for each new rule. |
| `server` | 5,855 | 8,139 | The change feed is 1,350 of it. [server-structure.md](server-structure.md) has the rest. |
| `transport` | 2,166 | 2,592 | Bounds on unauthenticated connections, and fewer long links. |

What was deleted lay mostly outside these three crates: `pacing` went from 900 lines to about 250.
Of the shortcuts in failover, [only one did not earn its lines](failover.md).

The next candidate for deletion is one of the three ways of running a transaction across shards.
Staging saves an uncontended trade 90 ms, but it is also why plain writes miss their target amid
trades ([trades-under-load.md](trades-under-load.md)).
