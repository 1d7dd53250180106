# Tracking, functions and WATCH loops, with no new protocol rule

rueidis would not connect without `CLIENT TRACKING`. On one contended key, a `WATCH` loop in us-east
made 37 deposits in 20 s, and one in sa none to five. None of this may slow a player's write, so
each was built in the gateway. The other options were weighed on paper.

## Tracking

| Option | Why not, or why |
|---|---|
| Leaders remember readers | The table is lost at each change of leader, and every write pays a lookup. |
| A read leaves a mark, as `WATCH` does | Every cached read becomes a write. |
| Register each key at the region's replica | The read must wait for that, or a write could slip in between. |
| **Each gateway with a tracker follows the names of all changed keys** | It reuses the feed's reading, with its failover and its detection of gaps. It costs that node a lookup for every write in the cluster. |

An invalidation waits behind the replies that were under way when it came. Otherwise a slow read
could put an old value into a cache that had just been cleared.

## Functions

This was the design up to 0.5.0. The libraries now [live in the shards](functions-in-shards.md).

A request carries its script, so that a replay needs nothing else. `FCALL` keeps to that by becoming
an `EVAL` of the whole library. Unlike a script, a library can change. Reading it for each call would
double the latency, so a gateway's copy is a lease of 2 s, and a change waits that out.

`redis.setresp` belongs in the Lua guest, but a new guest would change the steps of every script, and
so could change a replay between two releases. A script that names it is wrapped in Lua instead. The
shard does that and not the gateway, so that a token's fingerprint stays that of the user's text. A
flag in the request allows it, since 0.3.0 answered such a script with an error.

## WATCH loops

Making winners back off does not help against a stream of different near clients. A reservation in
the key's header would be wiped by the next winner's write, and would change a stored form. So
gateways tell each other of a loop that has lost twice, and only delay other `WATCH`es. An `EXEC`
still fails only if its key has changed.

## Review

**A repeated batch doubled writes if a library was loaded or deleted in between.** A call of a
missing function ended the round, so the commands behind it got other tokens: a counter read 221
instead of 111. Such a call now keeps its place and its keys, and a block's token is blind to
libraries. A lone `ONCE token FCALL` still gets an error in that case.

**Caches stayed stale in four ways.**

- A key that a script built was never invalidated. The leader does not say which keys a script has
  read, so a script's declared keys now stand for their whole tags.
- A stalled log looked idle while writes completed: no word came in 14 s. A fence in every shard
  would have cost entries, so the node asks each leader for its log's end twice in 5 s.
- A flush was told only as its keys were deleted, which takes long in a large store.
- With node-redis, a read just after the connection's own script got the old value.

Twenty-three other kinds of write, expiry among them, were all told, and so were writes just before a
leader's death. `restore --match` invalidates, and `restore --replace` closes the connection and
brings the libraries back. A connection without a login sees nothing of `SLOWLOG`, `onetrip top` or
`CLIENT LIST`. A read-only user can neither see nor end another user's connections, nor write by a
function.
