# Sizes that test no guess

## The problem

TLS hides contents but not lengths. Outside tests read secrets from the lengths of [the log's
packets](bugs/S7351-log-sizes-spell-out-secrets.md) and of [backups](bugs/S7352-backups-sizes-test-guesses.md). [An earlier
fix](packed-json.md#a-second-try-at-a-secret) matched only whole values, and names up to a colon. That still confirms a guess
at a short secret, and one request can carry a thousand guesses.

The rule is now that nothing gets shorter for being equal to something that another client may have chosen.

## Every place that compares

| Place | Under TLS |
|---|---|
| A link's stream of zstd | It is off. JSON is packed by its shape, which compares nothing and parses no quotes. |
| The names in an abridged entry | They are spelled out. |
| The values in an abridged entry | One is referred to only if its request does nothing but store arguments, and names that key or field once. |
| A token's header | Only its life and time are compared with the last token's, with TLS or without. |
| A reply | It is compared only with its own write's token, with TLS or without. |
| Backups, and their restore points | Nodes send raw frames. The tool compresses them only for a folder on its disk. |
| Rebuilds and the feed | They send plain cells and changes, and never did compare. |

A command's own outcome still shows. A write that leaves its key as it was logs nothing, and two writes to one tag give it
one home. Those who can learn from that must be able to write the very key. Nodes also tell each other the sizes of their
stores, which are compressed, as numbers of varying length.

## The options for values

| Option | Verdict |
|---|---|
| Match whole values anywhere in the request | `EXPIRE` logs a string again, so a block with a stranger's text tests guesses at it. |
| Follow each string through Lua | Lua keeps one copy of equal strings, so it cannot tell an argument from a stored value that equals it. |
| Refer to nothing | Each value would reach each witness twice. |
| **Refer by place, for `SET`, `HSET` and their like** | Only scripts and mixed blocks pay. |

## The cost

These are bytes between regions for a write and its read, with five nodes, TLS, 8 shards and 4,000 writes a second. Each is
one run of 10 s, on a machine with more work than cores.

| Workload | Before | After |
|---|---|---|
| The reference, with JSON | 1,795; 1,785; 1,911; 1,788; 1,787 | 2,581; 3,290; 2,008; 2,016; 2,006 |
| The reference, with random values | 2,634 | 2,934 |
| Only `SET`s | 2,585 | 2,672 |

So the usual cost is an eighth. The two high runs were not traced.
