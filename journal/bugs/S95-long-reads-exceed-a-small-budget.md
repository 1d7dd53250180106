# S95: pipelined long reads took a small node past its budget

## How it showed

Sixteen read-only connections that pipelined reads of 1 MB took a node with `memory_mb = 256` to
between 270 and 320 MB, and scripts with replies of 4 MB took it to 347 MB.

## The cause

There were two.

- **Freed memory.** mimalloc keeps what is freed for a second. Large buffers came and went at
  hundreds of megabytes a second, so about half of the process was memory that nothing used.
- **Lent memory.** The leaders' caches borrowed until the process was three quarters of its budget,
  which left 64 MB for a burst. With full caches, the same reads took the node to 449 MB even with
  the first cause removed.

| mimalloc keeps freed memory for | reads of 1 MB | replies of 4 MB |
|---|---|---|
| 1,000 ms | 273 MB | 347 MB |
| 50 ms | 291 MB | 208 MB |
| 10 ms | 192 MB | 156 MB |
| no time | 148 MB | 149 MB |

Those are single runs with empty caches.

## The fix

A node of under 1 GB returns freed memory at once. The caches leave at least 384 MB of the budget
unborrowed. After 225 MB of values have been written and read, both attacks now peak at 210 MB.

## The test

`pipelined_long_reads_stay_within_the_memory` with a real node, and
`a_small_node_keeps_room_for_a_burst`.

## The cost

A node of under 1 GB takes more page faults. The reference workload at 3,000 writes a second took 373
and 378 µs of processor time a write, against 367 and 380. But a flood of reads of 1 MB left another
client with less than half as many answers, and writes of 20 kB took a tenth to a quarter more
processor time. A node of under 1.5 GB has smaller caches, and one of under about 450 MB has only
their own share.
