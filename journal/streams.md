# Streams

[The manual](../docs/redis-differences.md#streams) says how they behave.

## The problem

BullMQ, RQ and Socket.IO's streams adapter failed without them, and a studio wants a ledger beside
each wallet. So an XADD with an automatic id must take one round trip, and a new leader's replay must
give the id that the client was told. Every cell that it changes goes to four other regions.

## Where an id's time comes from

| Option | Why not |
|---|---|
| The leader's date, as for `TIME` | A replay has another date, so every XADD would take the ordered path. |
| The leader's date, kept in the witnesses' records | The witnesses have the request before the leader has run it. |
| **The request's own time, or one more than the last id if that is higher** | Chosen. |

It needed no new rule of the protocol. The time is in the request, and requests on one key conflict, so a
replay finds the same last id. A request from a far region may be overtaken, and then gets the later one's
millisecond. One that is over 2 s old goes by the leader's date, as times to live do, and so is never fast.
Without that, a delivery through a frozen gateway would look idle at once, and be claimed.

## The layout

Only the last was built.

| Option | Why not |
|---|---|
| Cells named by id, and walks | A queue's XDELs leave tombstones at the head, which no meter can count. Walks go only forwards, and a trim by length must count what it drops. |
| The counted tree of sorted sets | An addition logs 500 bytes or more ([collections.md](collections.md)), and a trim visits what it drops. |
| Consecutive numbers with markers for deleted entries | One stuck entry keeps every later marker for ever. |
| Nodes named by their last id | XSETID can lower the last id, so new entries would land among garbage. |
| **Consecutive positions, under a tree of a fixed shape** | Chosen. |

A branch lists only children whose positions are all given out, so 31 additions of 32 write one leaf.
A trim moves the floor in the header, and all below it is one range of names for the sweep. Groups do use the
tree of sorted sets, since XCLAIM inserts anywhere. One tree has a group's consumers and all its lists of
pending entries. Its cells begin with the group's number, so XGROUP DESTROY leaves one range too.

## What was measured

These are medians of 11 calls on five regions, with the leaders in us-east, in ms. The machine's load
average was over 100 on 32 cores, so compare only within a row. The last two columns count from the
XADD's acknowledgement.

| From | INCR | XADD | Both in a block | Both in a script | A blocked XREAD | A blocked XREADGROUP |
|---|---|---|---|---|---|---|
| us-east | 128 | 113 | 147 | 128 | 98 | 131 |
| us-west | 120 | 126 | 133 | 125 | 92 | 105 |
| eu | 168 | 162 | 172 | 176 | 106 | 118 |
| asia | 165 | 179 | 179 | 199 | 166 | 192 |
| sa | 204 | 202 | 197 | 202 | 122 | 141 |

On one node, these are microseconds of processor time for each pipelined command, without RocksDB's own
threads, in three alternating runs. A trim of half the long stream was answered in 10 and 31 ms, and its DEL in 7.

| | 10 entries | Ten million |
|---|---|---|
| XRANGE of the first | 45, 50, 44 | 44, 50, 51 |
| XREVRANGE of the last | 48, 51, 41 | 48, 46, 56 |
| XADD that trims one | 54, 57, 37 | 43, 67, 57 |

With the id taken from the leader's date, the scenario failed, and so did 10 of 20 schedules of
`--assorted --streams`.

## Reads that wait

Pops keep [their waiters in the log](waiters-in-the-log.md), because a later command could take a waiter's
element. Nothing takes an entry from a plain read, and what a group has delivered stays pending. So a read is
only tried again when its region's replica logs an entry, and every 2 s in case that replica is behind.
The price is that consumers on different nodes are served in no order, and that a trim can overtake a waiter.

Waking every consumer would make one write for each and for each entry. A semaphore for each group would serve
one consumer a round trip. So each entry wakes one sleeper of each group at each node.

`$` must mean the same in a package's repeat, which comes every 10 s. The first send stores its ids under a
token, and the connection remembers them, which also serves users who may not write.

## What the frameworks needed besides

RQ and Socket.IO needed nothing. BullMQ ran jobs, but `clean`, `drain` and `obliterate` met the limit of 256
[built keys](built-keys.md), since they delete six for each job. That limit existed because a script ran again for
each key. Now the first run goes on over the unnamed keys as they are stored, and names all of them at once.
With 300 jobs, `obliterate` had failed after 2.7 s. With 1,000 it now takes 0.6 s from eu.

On the crowded machine, `addBulk` of 1,000 jobs took 8 to 12 s and 4 ms of processor time a job, and sometimes got
`TRYAGAIN`. Its script has about 26 kB, a byte costs a step, and a brief script has 25,000. So it is long by its text alone, and
gets a third of a thread. We did not try a lower price, since replay and the isolation of users rest on it. A later run took 4.8 to 5.3 s.

## What the comparison with Redis found

Redis 7.0.15 lets XSETID go below the highest deleted id, which later versions refuse. We follow 7.0.15.
Nothing else differed, but the test's own clock.

## What was missed at first

`restore --match` builds its keys by commands, and passed over the changes that it did not know. So it deleted a
player's streams. Its match now lists every change.

`blocked_clients` counted a read before its first try. A test that waited for it added an entry before `$` was fixed.
