# Changes that need neither their author nor a client's good will

Outside tests showed two faults of one kind. A map was committed in one step and announced in another
([W7601](bugs/W7601-change-lies-in-wait.md)), and clients kept a copy of a setting that nobody could take back
([W7602](bugs/W7602-clients-keep-an-order-that-has-ended.md)). Only the chosen options were built, so the figures are counts, not measurements.

## The map

| Option | Verdict |
|---|---|
| Hide `required` from 0.5.0, in a field that it ignores | It mends only the crash, and an old node could spread a map that shuts it out. |
| The leader of the key's shard reads it once a second | An idle cluster would never be idle, its counts of requests would rise, and a leader of 0.5.0 would not do it. |
| Notice the key as entries are applied | It is the quickest, but puts a comparison on every write's path, and the server's map into the protocol. |
| **Each replica looks at its own store, four times a second** | It was chosen. It sends nothing, and any one upgraded replica is enough. |

## The order

| Option | Verdict |
|---|---|
| Close all of a user's connections at a change | Plain libraries would repeat their writes with no token. |
| Close those that have read `order:tag` in `INFO` | The proxy's links have, so its clients would lose watches and messages at every finalizing. |
| Refuse a batch that was planned by the old order, and plan it again | The Rust client's batches interleave calls, and one whose connection was lost must be repeated as it is. |
| **Plan for the strict order, and let the node decide within a batch** | It was chosen for the proxy and the Rust client, and deletes their polling. Overlapping calls take up to two round trips, as under the default. |
| **Hang up on a client that has asked `CLIENT ORDER`** | It was chosen for ioredis, where `--order tag` matters most, since all callers share a connection. Its batches hold consecutive calls, so they can go one by one. |
