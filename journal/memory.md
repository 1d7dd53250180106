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
