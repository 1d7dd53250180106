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

A request carries its script, so that a replay needs nothing else. `FCALL` keeps to that by becoming
an `EVAL` of the whole library. Unlike a script, a library can change. Reading it for each call would
double the latency, so a gateway's copy is a lease of 2 s, and a change waits that out.

`redis.setresp` is left out. It needs a change of the Lua guest, which would change the steps of
every script, and so could change a replay between two releases.

## WATCH loops

Making winners back off does not help against a stream of different near clients. A reservation in
the key's header would be wiped by the next winner's write, and would change a stored form. So
gateways tell each other of a loop that has lost twice, and only delay other `WATCH`es. An `EXEC`
still fails only if its key has changed.
