# The old data path on the workload that a studio sends

These are the figures that the redesigned data path is compared with. The server is that of a102b47,
and the generator that of 054a962, which sends every write under ONCE, repeats it until it is
answered, and routes each request to a random node of its region.

**Setup.** One otherwise idle 32-core AMD EPYC machine ran all nodes, the delay proxies and the
generator, with data on a RAM disk and fsync on. Each case ran three times, in turn with the others.
Every reply and the final state were right in all nine runs. Ranges are over the three runs.

## A 3 s stall of the log, three nodes a region, 20,000 writes/s

    onetrip-lab experiment stall --scratch /dev/shm/lab

Players who are changing region are left out. Latencies are the median run's, in ms.

| | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| The floor | 90 | 100 | 140 | 150 | 175 |
| Writes' p99 before the stall | 101 | 162 | 162 | 179 | 193 |
| Writes' p99 in the stall | 2,980 | 3,007 | 3,015 | 3,011 | 3,039 |
| Reads' p99 before the stall | 99 | 159 | 160 | 171 | 188 |
| Reads' p99 in the stall | 2,943 | 2,982 | 3,004 | 2,992 | 3,021 |
| Writes answered within 50 ms of the floor in the stall, % | 15 | 14 | 14 | 13 | 13 |

The last row is what clients see, and is far below the share of writes that conflict. Replies on a
connection come in order, so one write that waits for the log holds up all behind it, and at this
rate the generator's connections, spares included, were soon all held up. Even with no stall, the
writes that conflict across gateways put us-west's p99 62 ms over its floor.

## Costs, one node a region, with tokens expiring after 4 s

    scripts/bench-in-ram 50000 12
    scripts/bench-in-ram 100000 12

Latencies are of players' writes, in ms over the floor, in the worst region. Costs are for one write
with its token and its read, summed over all regions.

| Offered, writes/s | 50,000 | 100,000 |
|---|---|---|
| Acknowledged, writes/s | 50,000 | 71,800 to 82,600 |
| Requests refused | none | 39 to 56% |
| p50 | 4.9 to 7.3 | 167 to 533 |
| p99 in the median second | 20 to 22 | 6,100 to 11,700 |
| p99 over the run | 21 to 30 | 8,500 to 12,700 |
| Server CPU, µs | 197, 207 and 258 | 229, 248 and 255 |
| Between regions, bytes | 4,800 | 4,580 to 4,640 |
| Disk, bytes | 7,600 to 8,400 | 8,100 to 8,200 |

In the run that cost 258 µs at 50,000/s, the machine's host kept its cores waiting five times as
long as in the other two. At 100,000/s the cluster is overloaded, so its cost includes refusing
reads and one to two million repeats, and the reads that it refused cost less than those it would
have served. The runs are too short for the store's deeper compactions, so the disk figure is a
lower bound.
