# O7610: the proxy misses a library's repeat

**Who found it.** The proxy's authors, who first listed it as an assumption.

**How it shows.** A client sends `INCR`, hangs up at once, and sends it again on a new connection. Both run.

An outside test also blocked a game's event loop for 5.5 s. redis-py then timed out on a reply that had come on time, and paid twice.
A proxy that was frozen for under a second took a library's timeout for a quick hang-up, or read the repeat before the first send.

**Cause.** A repeat with no token has the very bytes of a new write. The proxy knew one only by a hang-up that left a write unanswered
for 20 ms, by its own clock and in its own memory.

**Fix for a frozen proxy.** The kernel says how long a client was silent before its hang-up, whenever we look. And the hold after a pause now
begins at 0.1 s, so that all hang-ups are read before any repeat. That short hold has two rounds and no sleep, since a busy machine has many.

**A fix for a stalled game, which we took back.** A connection's last call counted as abandoned for 3 s even if it was answered, provided
that the hang-up came late: 0.5 s for a reset, which shows an unread reply, and 4 s otherwise. The stalled game then paid once. But an outside
test showed plain redis-py, with the settings that we advise, refused at every second `INCR` after its pool had closed an idle connection.
Jedis closes by a reset, so neither kind of hang-up is safe to go by. Those who follow the manual must not pay for those who leave retries on.

**Test.** `a_write_that_is_sent_again_during_a_short_freeze_is_applied_once` and `a_pool_that_closes_an_idle_connection_may_make_the_same_write_again`.

**What went wrong.** Our first version read the socket's error early, which clears it. A busy ioredis's close then passed for a half close, and
430 of 1,650 writes were applied twice. Only an earlier tester's script showed that, so `a_library_that_sends_until_it_gives_up_has_its_repeat_refused`
now has the case.

**Cost.** An idle proxy wakes 25 times a second, and not 5.

## What remains, and why

In each pair below, the proxy gets the same bytes and the same hang-up at the same times. The left needs one write and the right needs two,
so every rule fails one of them. It can only choose which.

| A library's repeat | An honest client | Who fails |
|---|---|---|
| It hangs up within 20 ms, and sends again. | A script writes `INCR n` and closes, twice. | The library. The script reads no reply, so it would lose every second write unseen. |
| It stalls while its reply comes, and times out. | A page counts a visit, its pool closes the idle connection, and the next page begins. | The library. The other is plain use. |

[W7606](W7606-proxy-lets-a-librarys-repeat-through.md) has how the first limit came down from 4 s.

**A crash.** A new proxy cannot tell a repeat from a first write, unless the old one has left the fingerprints of its recent writes outside
its process. A file in shared memory could hold them. That is possible but was not built: it needs a place that the operator gives it and that
outlives a container, and it would not cover a library that fails over to another proxy. To refuse all writes for a while after each start
would fail the honest ones, and libraries retry for longer than any tolerable wait.

**Test.** `a_write_that_is_sent_again_at_once_is_not_applied_twice` and `a_write_that_a_stalled_library_sends_again_is_not_applied_twice`, which are expected to fail.
