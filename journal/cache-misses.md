# The leaders' caches

A leader keeps the *cells*, or stored key-value pairs, that it has used lately in a cache. A request
is *cold* if it must wait for the disk. Another thread then makes a *dry run* of its command, which
brings the cells into memory, and the leader runs it again.

[With more data than memory](big-data.md#at-the-peak-rate), a leading node's active players had 550
MB of cells and its caches had 88 MB. It asked the disk 15,000 times a second, and did not hold
75,000 writes/s. These changes are meant for that case, and [the same
trial](big-data.md#with-caches-that-borrow) shows their effect. The measurements below are of
their cost when the data is in memory.

## The design

- **Cells are packed into large segments** (2cb91b3). A cell's overhead is counted as 25 bytes in
  place of 72, and segments are freed whole, so that others can use the memory.
- **Small cells stay longer.** A miss costs about the same at any size. Each read earns a cell
  credit, more if it is small, and the oldest cell must pay to stay when room is needed.
- **A new cell waits for its first read**, unless the cache is under a quarter full. Many, such as
  the items that players buy, are not read again for hours.
- **Caches borrow unused memory.** Most shares of the budget, `memory_mb`, are for bad times. Once a
  second the node looks at its resident size, and lets the caches grow until that is three quarters
  of a *ceiling*. The ceiling is `memory_mb`, or five sixths of the memory if that is not set.
- **The last quarter is for bursts** (a401ae2). Within it the caches shrink over minutes, since a
  cache that gave way at once would miss more just when the node is busiest. Above the ceiling they
  shrink over seconds. They keep their own share, 12% of the budget, as before.
- **A dry run skips cells that the leader has** (e1db0d3), which it used to read from the disk.
- **Tokens may take 40% of the budget** in place of 30% (c56a8dd), because a token that does not fit
  costs more than a smaller cache does.

## Measurements

    scripts/bench-in-ram 75000 36 --set memory_mb=2500
    scripts/bench-in-ram 50000 36 --set memory_mb=1565
    scripts/bench-in-ram 100000 9

The old build (da8423c) and the new (a401ae2) ran in turn, three times each, on one 32-core virtual
machine. No answer was wrong, and nothing was refused. Latency is in ms over the least that the
network allows, in the worst region. Memory is the highest resident size of any node, sampled about
every two seconds. The changes were not measured apart.

| Writes/s, budget | Build | Processor µs a write | 99th percentile, ms | Memory, MiB |
|---|---|---|---|---|
| 75,000, 2,500 MiB | old | 231.1, 224.9, 231.0 | 16.5, 18.3, 18.2 | 1,841, 1,832, 1,783 |
| | new | 221.6, 219.3, 227.2 | 15.9, 15.4, 16.1 | 1,862, 1,805, 1,775 |
| 50,000, 1,565 MiB | old | 268.8, 259.9, 264.9 | 11.6, 9.9, 10.1 | 1,349, 1,410, 1,388 |
| | new | 270.9, 252.7, 271.8 | 10.5, 9.6, 10.4 | 1,384, 1,366, 1,256 |
| 100,000, default | old | 171.0, 179.7, 176.8 | 46, 331, 307 | not sampled |
| | new | 175.7, 181.4, 181.4 | 63, 792, 314 | not sampled |

With 2,500 MiB, each of the two leading nodes' caches grew to 390 to 413 MiB, where the old bound
was 288 MiB. The median cost fell by 4%, though the ranges overlap. With 1,565 MiB the process was
already past three quarters of its budget, so the caches mostly stayed near 168 MiB, and nothing was
gained. At 100,000 writes/s the new median was 2.6% higher, which is within the noise.

`onetrip_cold_requests_total` was zero in every run with a small budget, because a leader reads a
RAM disk on its own thread. So these runs show only the processor time of reading the store, and
never made a dry run.

## What a review found

- Two nodes that did not know of each other each grew to five eighths of one machine, and a process
  that was being swapped out grew without end. Caches now leave a reserve of the machine's available
  memory, and have a bound of their own (569d395).
- A limit on a parent control group, as a pod has, was ignored (f64a596).
- An idle leader freed 128 records a tick, and so would have kept gigabytes for hours (225a685).
