# Links that nobody waits for

*This is history. What it describes was removed, and [pacing.md](pacing.md) says why.*

With four one-core nodes a region, a leader made 26,000 sends a second for 7,500 requests of its own
clients, and they took 18% of its core. Each gateway writes to every node and every node answers it,
once a slot. So the packets follow the number of nodes, not the load. [Forty
machines](forty-machines.md) met the same wall.

A write on the fast path waits for three regions, and a read for any three. Only the furthest of the
nearest three sets the time. For a client in eu that is us-west, at 140 ms: us-east could answer 50
ms later and nobody would know. The two regions beyond matter only to the ordered path, or when one
is down. **Four links in five have slack.**

| Option | |
|---|---|
| Longer slots for all links | Tried first: `io_pace_us = 350` took a leader from 0.86 to 1.0 of its core down to 0.85 to 0.90. But asia, whose one hurried link is to the leader, pays for all of it. |
| Probe only the nearest replicas for a read | Not built. A dead one would hold up reads, and the writes behind them. |
| One connection for both directions between two nodes | Not built. It halves the packets at best, and a client's identity is its connection. |
| **Write less often to the links that have slack** | Built (02c48b7). |

`Geography::slack` works out which they are, from the measured round trips, the regions that are up
and those that lead. A link has slack if it is 18 ms inside the floor, or as far beyond it and to no
leader. After a write such a link gathers for 1 ms for each time that slots have stretched, 7 at
most, or until it has 48 kB. So at a light or half load nothing changes, and a wrong guess about the
geography costs 7 ms at most each way.

| Single runs; p99 over the floor | before | after |
|---|---|---|
| That leader's sends a second, at 50,000 writes/s | 26,184 | 13,288 |
| Its network thread, cores | 0.43 to 0.47 | 0.36 to 0.42 |
| Asia's p99 in that run | 30 | 205, with a flush on a full core; see [cpu.md](cpu.md#small-nodes) |
| Five nodes at 100,000/s on a RAM disk, alternately: µs a write | 141, 137 | 134, 109 |
| the worst region's p99 | 19, 16 | 13, 7 |

The host was quieter in the last of those runs, so take the smaller gain. **We had expected more**:
half the sends went, but only an eighth of the thread's time. What is left is mostly one read and
one write for each Redis request.

**The ordered path pays.** At 100,000/s guild writes were 6 to 10 ms over their model at the median,
where they had been 5 to 6. Trades at 2,000/s do not stretch slots, and still meet their targets.
