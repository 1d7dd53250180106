# O7610: the proxy misses a library's repeat

**Who found it.** The proxy's authors, who first listed it as an assumption.

**How it shows.** A client sends `INCR`, hangs up at once, and sends it again on a new connection. Both run.

An outside test also blocked a game's event loop for 5.5 s. redis-py then timed out on a reply that had come on time, and paid twice.
A proxy that was frozen for under a second took a library's timeout for a quick hang-up, or read the repeat before the first send.

**Cause.** A repeat with no token has the very bytes of a new write. The proxy knew one only by a hang-up that left a write unanswered
for 20 ms, by its own clock and in its own memory.

**Fix for a frozen proxy.** The kernel says how long a client was silent before its hang-up, whenever we look. And the hold after a pause now
begins at 0.1 s, so that all hang-ups are read before any repeat. That short hold has two rounds and no sleep, since a busy machine has many.

**Fix for a stalled game.** A connection's last call counts as abandoned even if it was answered, provided that the hang-up comes late.
Late is 0.5 s for a reset, which shows an unread reply, and 4 s otherwise. It counts for only 3 s, since such a library has nothing to
wait for but its first backoff. [The proxy's page](../../docs/proxy.md#a-librarys-own-repeats) has the whole rule.

**Test.** `a_write_that_is_sent_again_during_a_short_freeze_is_applied_once`, `a_write_that_a_stalled_library_sends_again_is_not_applied_twice`
and `a_write_is_known_only_until_its_time`.

**What went wrong.** Our first version read the socket's error early, which clears it. A busy ioredis's close then passed for a half close, and
430 of 1,650 writes were applied twice. Only an earlier tester's script showed that, so `a_library_that_sends_until_it_gives_up_has_its_repeat_refused`
now has the case.

**Cost.** A loop that opens a connection, makes one write, sleeps for 4 s, closes, and at once makes the same write again gets `UNKNOWN`
every second time. With Jedis, which closes by a reset, 0.5 s of sleep is enough. We judged a true error better than a double payment.
An idle proxy wakes 25 times a second, and not 5.

## What remains, and why

In each pair below, the proxy gets the same bytes and the same hang-up at the same times. The left needs one write and the right needs two,
so every rule fails one of them. It can only choose which.

| A library's repeat | An honest client | Who fails |
|---|---|---|
| It hangs up within 20 ms, and sends again. | A script writes `INCR n` and closes, twice. | The library. The script reads no reply, so it would lose every second write unseen. |
| It stalls, reads its reply, and times out within 4 s. | A page counts a visit, works for a second and closes, and the next page begins. | The library. The other is plain use, and no library that we know repeats so soon by default. |
| The same after 4 s. | The same with a slow page. | The honest client, which is told `UNKNOWN`. |

[W7606](W7606-proxy-lets-a-librarys-repeat-through.md) has how the first limit came down from 4 s.

**A crash.** A new proxy cannot tell a repeat from a first write, unless the old one has left the fingerprints of its recent writes outside
its process. A file in shared memory could hold them. That is possible but was not built: it needs a place that the operator gives it and that
outlives a container, and it would not cover a library that fails over to another proxy. To refuse all writes for a while after each start
would fail the honest ones, and libraries retry for longer than any tolerable wait.

**Test.** `a_write_that_is_sent_again_at_once_is_not_applied_twice`, which is expected to fail.
