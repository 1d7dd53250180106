# Wide-area delays without root

**Problem.** Our targets are 3 ms at the median and 10 ms at p99 above a floor that the lab itself
creates. So the delays must be good to well under a millisecond while 500 MB/s pass through them,
must need no root, and must be able to hold log entries while everything else flows, with no hook in
the server.

## Choices
- **A TCP proxy in front of each node**, not netem, which needs root and cannot tell log entries
  from heartbeats. It learns the dialer's region and lane from the 8-byte preamble. The price: it
  hides congestion control, loss and the handshake's round trip, so what TCP does to the tail shows
  only on real machines.
- **One process for each node**, so no limit on open files comes near: with sixty nodes, the fullest
  idle proxy held 261.
- **Own epoll threads, waiting with `ppoll`.** `epoll_wait` and tokio's timers count whole
  milliseconds, which is the entire budget. We did not build that variant.
- **Kernel receive timestamps** (`SO_TIMESTAMPNS`). The time that bytes waited in the socket counts
  toward their delay, so a read that comes late costs nothing. The stamp is that of the newest byte
  read, so none is delivered early.
- **A busy thread wakes at most once a tick**, and takes what has gathered.

## Measurements
All on a 32-core machine that was also compiling and simulating (load average 50 to 77), so medians
mean something and tails little. `onetrip-lab experiment links`, 500 MB/s, three runs each, timed
from outside, the receiver's wake-up included:

| | added to a one-way delay, p50 ms | cores |
|---|---|---|
| no tick | 0.11 to 0.13 | 1.4 to 1.8 |
| **tick of 150 µs** | 0.14 to 0.16 | 1.6 to 2.2 |
| tick of 400 µs | 0.26 to 0.29 | 1.3 |
| 150 µs, no kernel timestamps | 0.26 to 0.27 | 1.6 to 1.8 |

The p99 of the chosen setting was 0.4, 1.1 and 11.8 ms in its three runs, following the other work
on the machine. That is why every benchmark reports the proxies' lateness and says when its p99
passed 1 ms.

Under the reference workload at 15,000 writes/s (the runs with the machine about 70% busy):

| tick | lateness p50 / p99, ms | cores |
|---|---|---|
| none | 0.04 / 0.56 | 2.1 |
| **150 µs** | 0.10 / 0.43 to 0.50 | 1.9 to 2.0 |
| 300 µs | 0.17 / 0.51 | 1.4 |

We expected the tick to save much more. It cannot, because the servers already pace their sends, and
the cost is one read and one write for each piece whatever the tick. We kept 150 µs: 300 would save
half a core but spend a twentieth of the 3 ms allowed at the median.

## What a cut does
A proxy cannot drop bytes from the middle of a stream, so a cut or a stall *holds* them, closes
included, and pushes back on the sender beyond 32 MiB. At first `heal` delivered everything held.
Writing the leader-death experiment showed the flaw: stall, kill the leader, heal, and the dead
leader's log entries would arrive after all, sparing its successor the recovery that the test is
about. Now what is held is lost if its sender goes away first, as it would be with a dead host.

etcd sends no preamble, and every member dials the same advertised address. For the comparison, the
proxy instead looks up in `/proc` which member owns the other end of each connection. etcd 3.4 then
measured 93, 164, 184, 244 and 209 ms, against the model's 90, 160, 180, 240 and 205.
