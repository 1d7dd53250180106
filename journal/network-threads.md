# What the network threads cost, and what little came off

They took about 50 µs of a write's 164, and were to lose a third. **That was missed.** At 100,000
writes a second they now take 44 to 47 µs, and nearly all of the gain is from the
[profile](profile-guided-build.md), without which they take 52 to 53.

## Where the time goes

These are from 0.3.0 at 35,000 to 40,000 writes a second, on 14 cores of a crowded machine.

| For a write and its read | Count |
|---|---|
| Reads of Redis connections; writes to them; their turns | 1.0; 1.16; 2.3 |
| Writes to links, each of which is also read | 1.0 |

Sending takes 27% of the threads' time, of which 16 points are loopback's delivery. Receiving takes
11%, half of that for TCP's acknowledgements. `epoll_wait` takes 2%, and sleeping and waking other
threads up to 10%. Our own half is flat, and mostly waits for memory: a connection has a turn every
few dozen milliseconds, so all its state is cold. The allocator takes 4%, and no lock shows.

## What was tried

| Change | Gain | |
|---|---|---|
| A connection's task and inbox are one allocation each, and are fetched ahead for a whole round | 5% of these threads, in two labs side by side | **Kept.** The other threads differed by more in that pair. The functions concerned fell by 2 to 3% of the threads' time. |
| TLS sends one record with `send`, and its state is fetched ahead | Not timed alone. `writev` was 5% of what TLS adds. | **Kept.** |
| The program's code in huge pages | 121.7 against 119.8 µs, in one pair side by side | Dropped. It takes 32 MB a node, and hides symbols from profilers. |
| Holding a reply for those that came with it | At most 14% of the writes to connections, by the counts | Not built. It adds up to a round. |
| Delaying TCP's acknowledgements | At most 5% of these threads | Not built. A client that uses Nagle's rule would wait 40 ms. |

These single runs followed each other on an idle machine with 32 cores, at 100,000 writes a second,
with a guided build of 79f46107. Latencies are over the floor, in ms.

| Setting | µs a write | p50 | p99 |
|---|---|---|---|
| As it is, first and last | 113, 119 | 5.5, 4.5 | 10.1, 8.2 |
| Threads kept to cores, though nodes share the machine | 104 | 5.5 | 11.2 |
| A thread is added at 88% in place of 76% | 101 | 6.3 | 11.4 |
| `batch_interval_us = 3000` | 102 | 7.8 | 13.9 |
| No second turn to write in a round | 116 | 4.5 | 8.7 |

Each gain is paid for in latency, so none was adopted. Fuller threads are the best bargain, but a
thread that was split only at 90% [once collapsed](pacing-once.md#what-each-choice-gained-by-itself).

## What remains

- **TLS with a password** took 139 µs in one run, where the three runs before it took 120 to 130.
  That is 11% over their median and 16% over the nearest, and the target is 10. The cipher is a sixth
  of the excess, and the rest is the library's copies, allocations and cold state.
- **A `SET` of 100 kB** has no tall entry in its profile. The tallest is the kernel's copy from a
  socket, at 3%. The value is copied at more than a dozen places, most of them on several nodes.
  Nothing was changed.
- **The log is still not compressed**, so a small folder of JSON misses its target for space.
  raft-engine can use lz4, but only for all batches over a size that is fixed when it opens. We
  estimate 2% more time for a write whose value does not compress, to shrink a log that has a bound
  anyway. Choosing batch by batch needs a form of our own.
- **JSON** took 165 µs a write, for 936 bytes between regions.

## Two known issues

A node that is short of cores now sends a backlog of over 64 KiB plain. It is short once its network
threads wait for a core in 40% of their time. Stopping all compression then would have tripled the
traffic of an ordinary peak, whose batches are smaller. A link that TCP holds back still compresses.
The starved bulk load was not timed again.

A thread could begin to wait for a reactor just as that was given to another thread. Waking all
reactors after each change of plan would not do, since the late thread may come after that. Now,
when two threads wait for one reactor, both return and look at the plan again.
