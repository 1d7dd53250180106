# W6000: a write that had been held for 3 s overtook a waiter

## How it showed

A tester found four ways to have a waiter overtaken while its node was in touch. Before the fix we ran
these on three regions, with the leaders in us-east. Times are those of the write.

| Case | Before | After |
|---|---|---|
| Waiters for one key and for several shards are mixed, and the DEL comes through the leader's node | 4 of 8 and 50 of 100 served, 3.2 s | All, 0.4 s |
| The same with a DEL across shards | 1 of 8, 3.2 s | All, 0.6 s |
| The waiter's first key stays busy for older waiters, and its second is deleted | Overtaken, 3.2 s | Served, 0.6 s |
| The same, and its second key expires | Overtaken | Served |
| A DEL across shards of a queue with 90 workers and 50 pushes a second | Overtook in 6 of 6, 3.1 s | In none, 0.3 to 1 s |
| FLUSHDB beside that queue | Ran at its limit in 4 of 6, 3.5 to 3.9 s | 0.7 to 1.6 s |
| The log stalls for 4.5 s, with 30 waiters across shards | All served, though the tester saw 12 of 100 overtaken | All served |
| Three clients push and flush side by side | All 12 served, though the tester saw 1 of 9 overtaken | All served |

By reading we found that a flush of a cluster with one shard did not look at waiters at all, and that
any flush looked at only 10,240 keys.

## The cause

The limit of 3 s was 0.5.0's. It hid five ways in which a held write and its waiters made no progress.
Without it each became a refusal after 10 s, so each needed its own cure.

## The fix

A held write never runs. It is refused at its deadline like any other, and an expiry waits without limit.

| What kept it waiting | The cure |
|---|---|
| A busy queue always owes an element. | The write puts a hold in the line, and younger pushes wait behind it. It is in the data, since a push or a DEL across shards is decided by another leader. It runs out after 1.5 s unless it is renewed. A flush asks every leader anyway, so its hold is in their memories. |
| The waiter's earlier key is never empty. | A try that is owed an element of such a key, or of an overdue one, holds up pushes to its earlier keys. |
| A try waits in a session or a coordinator behind the very write. | While a key has a waiter across shards, all its tries are transactions, in a stream that goes before all other jobs. They still share attempts. Two streams with the usher between them had taken 12.1 s for 100 waiters. |
| The waiters have died, and no usher is left. | A request that meets such a line calls one. That replaces the dropping of idle lines. |
| A flush that starts again at once leaves a try no instant with all its shards unlocked. | It rests for as long as it has been trying, up to 0.8 s. Without that, one flush in six was refused. |

The simulator found one more. When held writes have filled a session, it refuses the usher's try at once,
which was then withdrawn before the leader could run it. It now stays for 100 ms.

The limit remains for a put-back, which is no waiter, and until an upgrade from 0.5.0 is finalized.

## The tests

`held_writes.rs` among the cluster tests, `turns.rs` of the commands, the scenario
`held_write_is_refused_at_its_deadline`, the break `HeldWriteGoesAhead`, and three breaks of the model.
The simulator's judge no longer excuses a write that took 3 s. Its callers now attend while their first
try is stuck, as real repeats do.

## The cost

Pushes to a key wait while a write is held on it, for about two round trips, or 1.5 s more if a waiter has
died. So they do for an `LPOP` of a queue whose elements are all owed.
