# A load generator that checks every answer

**Problem.** It must offer 100,000 writes and as many reads a second from a few cores, on time to a
fraction of a millisecond, check every reply exactly, stay sound when writes end in UNKNOWN, and
split over machines. And it must not make the tail that it reports.

## Checking without a history
A linearizability checker is far too slow here (`onetrip-lab check` has one). Instead each player
has one owner, and all its requests in flight share one connection, so every reply has exactly one
right value, known from a few dozen bytes of state. Values are a stamp followed by noise derived
from it: incompressible, and checkable without a copy. Guild deposits are of one coin each, so a
bank's replies must sum to n(n+1)/2, which adds up across generators. A write with an unknown
outcome widens what that player may show. With `--retry` its repeat under ONCE narrows the wallet
and the items again, so "none lost or doubled" is exact after a failover.

It does bite: deleting 300 keys from a Redis under it gave 330 wrong answers.

**A false alarm.** The first runs with a leader killed behind a long stall reported 181 and 5,707
wrong wallets. The generator was at fault. A repeat travels on another connection, so its reply can
overtake the reply to a read that ran *before* it, and the ledger then expected that read to show
the write. A repeated write now leaves doubt only once its player has nothing in flight. The final
state is checked as strictly as before.

## Checking requests that overlap
The section above describes the first ledger. A load balancer breaks its premise: a player's
requests in flight are on different gateways, and may take effect in any order. Keeping them on one
connection would have kept the check simple, but it would have hidden the very conflicts between
gateways that the benchmark is meant to show. So the ledger now keeps each player's overlapping
requests, with logical times of sending and answering:
- A wallet must be the settled balance, plus every change answered before the request was sent, plus
  some subset of the overlapping changes (up to eight are enumerated; beyond that only the range is
  checked). A change that is in every subset that fits has been seen, and may never disappear again.
- A session or gear must come from a write that no other had certainly replaced. A read counts as a
  write of what it saw, so the next read cannot go back.
- Requests on one connection are still held to their order, so `--routing player` is checked as
  exactly as before.
- A repeat under ONCE is simply a request that lasted from its first send to its last reply. Its
  reply is now checked too, where before only its type was.

This is not a full search for a linearization: two overlapping credits that each claim to have come
second would pass, though a lost or doubled one would not.

## Not making the tail
Redis replies come in order. One reply that is 50 ms late delays all sent behind it in those 50 ms,
so with few connections the 1% of guild writes, which take the ordered path, would decide the
players' p99. Hence:
- guild traffic and players who have just moved have connections of their own;
- there is a connection for every 50 requests a second, up to 512 a region, taken in turn, skipping
  any that is overdue;
- a connection stuck for 600 ms is swapped for a spare, as a client's pool would grow. Otherwise a
  long stall blocks them all, one by one.

These numbers were reasoned, not tuned; `--connections` changes the count. More connections cost the
gateway more system calls, which shows in CPU a write. Repeats first came every 100 ms, and made a
storm of 7 million in one run at 20,000 writes/s; they now back off.

## Roaming across machines
Handing a live player from one region's generator to another's would need a channel between
generators. Instead each creates its own *visitors* beforehand through another region's gateway, and
a move is a visitor's first write, taking over the activity of a resident who logs off. So a mover
never has writes still pending from its old region. The simulator and `check` cover that case.

## Cost
Threads wake every 200 µs at most, which adds about 0.3 ms to what is reported (measured against a
local Redis, its own time included). At 30,000 writes and 30,000 reads a second the generator used
0.7 cores, and sent 99% of requests within 0.3 ms of their time. At 100,000 of each, against five
Redis servers on a busy machine, it used 1.9 cores with four threads and 2.2 with six. A thread was
first given 60,000 requests a second; against real gateways 40,000 already took 0.7 of a core, so it
is now 35,000.

## Medians below the floor
One comparison with etcd, on a busy machine, gave medians of 37 to 127 ms and was called right. Now
a median of writes below the floor fails every report. The plain rule would have failed good runs,
in four ways:

- The generator reaches a node with no delay. When a region is down its players use another's nodes,
  and then pay that region's floor. So each kind of write that went elsewhere is held to the lowest
  floor.
- Where a detour is shorter than a direct link, a write by way of its leader can beat the round trip
  to a majority. The check uses the shortest routes.
- Real links vary, so they get a margin of a tenth. That figure is reasoned, not measured.
- A cluster file may give no topology. Then the floor is only a guess, and the report warns.

We did not reproduce that run, but reading found a way for it to happen. The proxy looked for etcd's
socket in `/proc/net/tcp` by its local port alone, which other connections may share, and the list
can also miss a socket. A connection with no known owner was then carried with no delay. Now both
ends must match, and such a connection is closed, so that etcd dials again.

## All the bytes on disk
The log counted the bytes of its batches. It now counts the whole blocks of every write, a purge's
copies included. The kernel's `write_bytes` would have been simpler, but is zero on a RAM disk. In
one run on ext4, five nodes counted 732 MB where the kernel counted 737.

## JSON values
A value is computed from its player and its version, so it is checked without a copy, like a random
one. The first try had ids of 16 digits, and zstd made 3.8 to 4.7 to 1 of it in batches of 4 to 32
kB. That would have flattered any compression that we build. With 32 digits it is [3.3 to
4.1](../docs/benchmarks.md#the-reference-workload). We did not aim at 3 to 1 for a value by itself,
since only long repeats would give that in 200 bytes.
