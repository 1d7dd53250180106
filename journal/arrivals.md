# When did a write arrive?

## The problem

A write's deadline counts from when it reached the machine, and the kernel does not say when that was. So a gateway keeps
the last time at which each socket was surely empty. For an idle socket that came from a count: after four beats, its
thread was taken to have seen all input. [That lost data](bugs/D7350-crowd-of-sockets-hides-overdue-writes.md) with 15,000
connections.

## The options

| Option | Verdict |
|---|---|
| More beats, or more events at a look | It only moves the limit. |
| The kernel's timestamps, or `TCP_INFO` | They give the arrival of the last bytes, and we need that of the first. |
| `poll` every idle socket at each beat | It is exact, but costs work for each of 18,000 sockets ten times a second. Not built. |
| A sentinel through epoll, trusting the order of tasks | Tokio has two queues, and a task that another thread has woken can run long after the sentinel's. |
| **A sentinel, and a waker that keeps the time** | It rests only on epoll's order. |

## The argument

1. Epoll reports descriptors in the order in which they became ready.
2. A beat reads the clock, and then makes its sentinel ready. So when the sentinel is reported, every registered socket
   that had input at that time has had its waker called. Only then does the beat publish its time.
3. A socket whose last read found nothing, and whose waker has not been called, was therefore empty at the published time.
   The waker copies that time when it is called, so it does not matter when the task runs.
4. A read that the runtime has put off, or during which the waker was called, shows nothing.
5. A socket that was registered after the published time goes by the kernel's age of the connection. That leaves out a
   suspend, so a connection from before the last one counts as older than all of the machine's sleep.

Each network thread has its own epoll and its own sentinel. The proxy may have many threads on one epoll, and needs to know
that every hang-up has been handled. So after each sentinel it calls the roll of its listener and its connections.

## Other counts and delays that stand in for a proof

We searched the constants of the gateway, the proxy, the services and the server, and read those on which a promise rests.
None of these is mended.

| Place | What it assumes | If that is wrong |
|---|---|---|
| `SURELY_FITS_BYTES` in `gateway/src/arrival.rs` | A socket with under 8 KiB has held nothing back at its sender. | Old input counts from when it reaches the machine, which is all that is promised. |
| The listener's queue of 4,096 | A client whose handshake was dropped has not arrived. | The same. |
| `HOLD_ROUNDS` beyond two, in `proxy/src/pauses.rs` | A hang-up behind a full socket arrives within 80 ms. | The proxy runs writes that their client has given up. |
| `LONG_PAUSE` there, and `HAS_WAITED`, `HAS_GIVEN_UP` and `KEPT_FOR` | Libraries time out and resend within those times. | A library's resend runs twice. Only a token can prove otherwise. |
| `LONGER_WAY` in `gateway/src/session/missing_code.rs`, and `SLACK` in `repeats` | An earlier send was at most a second longer on its way. | It can run after its repeat was refused, where its deadline does not count from the send. |
| `MARGIN_MS` in `commands/src/missing_code.rs`, and `DATE_ERROR` in `gateway/src/earlier_releases.rs` | Two nodes' dates differ by at most 0.5 s, or 4 s. | A send is taken for later than a refusal that it preceded. |
| `ARRIVAL_ERROR` in `server/src/admin/starting.rs` | An arrival is known to within a second. It is added, so it errs on the unsafe side. | `trust-disks` reaches a process that started up to a second after the command. |
| `REMOVAL_SPREADS_WITHIN` in `server/src/admin/cluster_config.rs`, and `LEASES` in `services/src/pubsub/farewell.rs` | A majority hears of a removal within 60 s, or 5 s. | A removed node may still hold a lease. |
