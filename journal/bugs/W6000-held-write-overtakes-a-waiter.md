# A write that has been held for 3 s overtakes a waiter

A write that would take an element which is owed to a waiter is held until the waiter has it, but for
3 s at most. Then it runs. The limit is 0.5.0's, and keeps a stuck waiter from stopping a key.

A tester showed four ways to reach it with a waiter whose node is in touch. All but the last are as in
0.5.0, which in that case let the waiter jump the first key's line instead.

| Case | Overtaken |
|---|---|
| The waiter has keys in two shards, and the log stalls for over 3 s | 12 of 100 |
| Three clients push and send `FLUSHDB` side by side, with no fault | 1 of 9 |
| Waiters for one key and for several shards are mixed, and the DEL comes through the leader's node. Their tries wait in one stream behind it. | This is the known issue's program. |
| The waiter's first key stays busy for older waiters, and its second is deleted | 2 of 2 |

No element is lost or doubled, and the history stays linearizable. But Redis would have served the waiter.

## What to try

The usher passes over every waiter that is silent, so the limit should no longer be needed. A held write
could wait for its deadline, and then be refused. That was not built, for lack of time. It needs an answer
for expiry, which has no deadline, and the simulator's judge must stop excusing such writes.
