# Keeping a node within `memory_mb`

Every queue had a bound, and the bounds added up to 90% of the budget. The first real test still
used more than twice the budget. It was five regions with `memory_mb=384`, `workers=2`,
`io_threads=2`, the reference workload, and `stall-log` for 60 s from the 30th second; the figure is
`VmHWM`. The machine was overloaded by other work throughout, so queues were full even before the
stall. Single runs.

| Change | writes/s offered | leader's peak, MB | followers' peaks, MB |
|---|---|---|---|
| as first written | 8,000 | 845 | 439 to 496 |
| the same, with RocksDB on mimalloc too | 8,000 | 875 | 429 to 491 |
| links bounded by the budget, large batches sent at once, smaller shares | 8,000 | 482 | 310 to 347 |
| the same, with no huge pages, two C arenas, and mimalloc returning memory after 10 ms | 8,000 | 395 | 210 to 254 |
| as shipped: 96 MB set aside first; no huge pages and two C arenas below 1 GB | 5,000 | 363 | 192 to 227 |

- **A wrong guess:** the C library's arenas held well over the cache's size, so we blamed its
  allocator and replaced it. That changed nothing.
- **The peak came after the stall healed**, not during it. A leader then sends its whole tail to
  four followers in one turn. Each copy sat in the worker's batch, and again in a link that allowed
  64 MB whatever the budget. Links now get their bound from the budget, and drop what exceeds it;
  Raft sends it again.
- **Bounds count data, and memory holds copies.** A leader has each value in its tail twice, in the
  entry and in the map that reads go through. So the shares now add up to 69%.

In every run service resumed unaided, every answer was right, and `verify` passed. The margin of the
last row is thin, and its load was lower than the others'. The budget is kept by these shares, not
enforced by the allocator.

By the same shares, 2 million pending writes of about 600 B need 1.2 GB of tail at one leader, so a
budget of 12 GB. That is arithmetic; `onetrip-lab experiment full-witness` measures it.

## What the remainder was

At 175 nodes, `other` was 600 MB on an idle node and 1 GB on a busy one. These are the MiB of a heap profile of one leader
among 20 nodes with TLS, whose `other` was 223 of 342.

| Holder | MiB | Now |
|---|---|---|
| The caches' tables of refused cells, at up to 8 MiB for each leader and standby | 36 | Counted in `caches` |
| The door's table of refused tokens | 32 | Counted in `connections` |
| Batches that threads keep for their next round, each grown to the largest | 30 | Bounded by bytes, and counted in `links` |
| Links' buffers, of which those for reading never shrank | 32 | They shrink after a quiet half second, and are counted in `links` |
| The sessions' hints | 16 | Counted in `requests` |

In a second run, on a more crowded machine, `other` was 12 to 13% of three busy nodes, and 20 to 23% once they were quiet. The profile finds
only 14 MiB of the 67 there, so most of it is probably blocks that one thread has freed and their owner has yet to collect.

## What does not shrink the allocator's slack

One node with `memory_mb = 1500` and eight workers had 60,000 players, 15,000 writes a second, and five times that for 16 s. Two ran
at a time on eight shared cores, and the overloads differed. These are the MiB of `other` and `allocator` together, from one run each.

| | Before the surge | The most | Once the load had ended |
|---|---|---|---|
| As it is | 161 | 395 | 315 |
| `MIMALLOC_GENERIC_COLLECT=1000`, which collects ten times as often | 147 | 378 | 273 |
| `MIMALLOC_PURGE_DELAY=10` and `MIMALLOC_PAGE_FULL_RETAIN=0` | 145 | 325 | 318 |
| `MIMALLOC_PAGE_RECLAIM_ON_FREE=-1` | 171 | 336 | 312 |
| Each shard thread calls `mi_collect(false)` twice a second | 163 | 488 | 341 |
| The same with `mi_collect(true)` | 143 | 478 | 294 |

None is kept. **So blocks that wait for a shard thread to collect them are not the cause,** as we had guessed. What stays after the
surge may be pages that a few long-lived blocks pin, such as cells that were cached meanwhile. A heap of the caches' own would test that.

## An overloaded leader, by heap profiles

These are the MiB of the leader in single runs, with TLS and four to ten times the usual load. None passed its budget.

| | Budget | The most | `other` and `allocator` | In use, by a profile |
|---|---|---|---|---|
| Three regions | 1,000 | 605 | 260 | |
| The same | 1,500 | 814 | 317 | 540 of about 770 |
| One node, values of 12 kB, `--connections 400` | 1,000 | 822 | 476 | 393 of about 740 |
| One node, small values, full caches, as many connections | 1,000 | 752 | 370 | 451 of about 700 |

The profiles name all that is in use, and nothing in them grew without a bound.

- **Most of `other` is not in use.** The allocator counts a block that another thread has freed until its owner collects it. The node
  had 14 to 23 shard threads on six cores, most of them spare, and we suspect their heaps. The caches go by the size of the process, so
  this costs them room.
- **TLS holds about 50 kB for each Redis connection that has a backlog,** which was 55 to 70 MiB here. No metric or budget counts it, and only
  `max_connections` bounds it. That is the largest holder that is still outside the budget.
- Jobs were outside it too, and [no longer are](bugs/O3907-node-exceeds-its-budget-of-memory.md).
