# O7610: the proxy misses a library's repeat

**Who found it.** The proxy's authors, who first listed it as an assumption.

**How it shows.** A client sends `INCR`, hangs up at once, and sends it again on a new connection. Both run.

**Cause.** A repeat with no token has the very bytes of a new write. The proxy knows one only by a hang-up that left a write unanswered
for 20 ms, by its own clock and in its own memory. So it misses a quicker hang-up, one that a pause of under a second makes look quicker,
and all that came before a crash. An outside test also blocked a game's event loop for 5 s. Its library then timed out on a
reply that had come on time, which looks like any client that closes after its last call.

It also errs the other way. A client that closes with a reset right after a call of over 0.5 s, as Jedis does, looks like one that has
not read its reply. The next write with the same words then gets `UNKNOWN`.

**What was tried.** [W7606](W7606-proxy-lets-a-librarys-repeat-through.md) took the limit from 4 s to 20 ms for clients that keep sending,
and tells a half close by the missing reset. With no limit at all, a script that writes `INCR` and closes its socket would have every
second one dropped, unseen. The kernel's time of arrival could show a short pause, and has not been tried. Nothing can cover a crash.

**Test.** `a_write_that_is_sent_again_at_once_is_not_applied_twice`, which is expected to fail.
