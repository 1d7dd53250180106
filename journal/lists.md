# Lists

## The problem

Mail, chat history and job queues are lists. Most are short and change at their ends, but a queue
that has fallen behind has a million elements, and somebody then trims it. Every cell that a write
changes is sent to four other regions. The feed sees only blind writes of cells, and a trade must
not carry a whole list between shards.

## The layout

Each element has a cell, named by an id that rises from head to tail. The header holds the runs of
consecutive ids, which is usually one. These were ruled out without being built:

- **The counted tree of sorted sets.** Any insertion is cheap. But a ZADD logs 500 to 900 bytes
  ([collections.md](collections.md)), and a trim of half a list must visit what it drops.
- **Pages of elements, as in Redis.** Ranges would be several times faster. But each push logs its
  whole page, the feed cannot tell which element of a page is new, and LMOVE must bring the
  destination's last page along, where now a push reads nothing but the header.

`cargo run --release --example collection_cost` gives these, for elements of 16 bytes. The bytes
include the cells' names and the two notes for the feed.

| Command | Cells read | Cells written | Bytes logged |
|---|---|---|---|
| RPUSH, up to 10 elements | 1 | 2 | 58 |
| RPUSH, up to a million | 1 | 2 | 55 |
| LPOP, of 10 or of a million | 2 | 2 | 42 or 40 |
| LSET anywhere in a million | 1 | 1 | 37 |
| LTRIM that drops 90,000 | 2 | 2 | 56 |

## Holes

With one run, LREM must move the shorter side of the list, and a reliable queue calls LREM for every
job. So it leaves a hole, and beyond a number of runs the shortest run moves to join a neighbour.
These are the elements moved by each removal at a random place, with a push after each. They come
from a small model of the rule, not from the code.

| Most runs | 1 | 8 | **32** | 128 |
|---|---|---|---|---|
| 50 elements | 12 | 1.1 | **0** | 0 |
| 1,000 elements | 250 | 33 | **7.5** | 1.4 |

A run takes two or three bytes in every push's header, so we stopped at 32 runs. LINSERT
gets no such help, and is refused if it would move over 16,000.

## Trims

A trim of over 128 elements leaves their cells to the garbage sweep. This is the first garbage of a
key's present generation, so a list that has had any must move the generation on when it is deleted.

We assumed that only a list's own garbage could lie behind the sweep's place. The comparison with
Redis found a leak: a deleted list had put the place at its first element, and the hash that
followed had fields that sort before that. Filing now always takes the earlier place.

## Beside Redis

`scripts/time-lists` ran once against redis-server 7.0.15 and once against one node on a RAM disk,
with 32 connections and pipelines of 16. The build had no link-time optimisation and the machine's
load average was 40 to 75 on 32 cores, so compare only within the table. The figures are
microseconds of processor time in all the server's threads, before the fixes below.

| Command | Onetrip, 10 elements | A million | Redis, 10 | A million |
|---|---|---|---|---|
| GET of a string | 37 | | 1.2 | |
| LPUSH | 39 | 37 | 1.6 | 1.5 |
| LPOP | 45 | 46 | 1.7 | 1.7 |
| LMOVE | 39 | 49 | 2.0 | 2.3 |
| LINDEX in the middle | 44 | 50 | 1.5 | 9.2 |
| LSET in the middle | 29 | 31 | 1.7 | 8.9 |
| LRANGE of 100 in the middle | | 268 | | 20 |

So a command on one element costs about what any command costs here, whatever the list's length. The
worst gap that is the lists' own is in reading many. A profile showed the store's walk copying each
name a byte at a time, and two allocations for each element. Both are gone, and a search from the
head now walks once. They were measured only together, three times in turn, without pipelines:

| Microseconds | Before | After | Redis, pipelined |
|---|---|---|---|
| LRANGE of 100 | 162 to 178 | 166 to 169 | 10 |
| LRANGE of 600 | 537 to 581 | 463 to 531 | 63 |
| LPOS through 10,000 | 5,260 to 6,040 | 4,180 to 4,680 | 511 |

The gap is not closed. What is left is mostly RocksDB's step from cell to cell, which only pages
would avoid. All of redis-benchmark's default tests run. In `worst_requests`, the largest list
commands held a thread for up to 66 ms, where an HKEYS of 100,000 fields held it for 54 ms.

`execution_cost` ran three times in turn on 0.1.0 and on a build with lists and that day's other
changes. INCRBY took 1.44 to 1.57 µs and then 1.51 to 1.74, HSET 1.55 to 1.62 and then 1.61 to 1.76,
and a purchase 12.9 to 13.3 and then 12.7 to 14.0. That is too noisy to rule out a tenth of a
microsecond.

## Review

Nothing wrong was found. On three regions, a list of a million was moved from by twelve workers
across shards, trimmed at both ends in a transaction, backed up while the sweep was at work, read by
the feed from that backup, and restored in place. Pushes over its garbage then outlived a leader's
death and the sweep. Twelve workers that moved elements both ways between two shards got 13 moves a
second in all. The backup holds garbage that has not been swept, 28 MB for 15,000 live elements, and
the restore in place took 116 s, on a crowded machine.

The three cases that the comparison skips were tried against a fresh redis-server each. `SORT` of
1e400 and 1e-400 agrees, as does an unsorted set where Redis gives it an order. `SORT` takes 5e-324,
which Redis refuses, and the lowest rank of `LPOS` differs as documented. So the skips hide no
fault, and a test now pins our answers.

`LRANGE` was left alone. It costs 17 times what it does in Redis where a `GET` costs 30 times, and
the rest of its cost is RocksDB's step from cell to cell.
