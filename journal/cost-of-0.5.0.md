# What the fixes to 0.4.0 cost

Each file in [bugs/](bugs) states the cost of its own fix. This page adds them up. Every fix was kept,
and none was tuned afterwards.

## A player's write

It still takes one round trip, and as many writes take the fast path as before. It costs a
third more processor time, and a sixth more bytes between regions.

    source scripts/install.sh && need_build_tools && cargo build --release --locked
    scripts/bench-in-ram 100000 24

All five regions, the delay proxies and the generator shared one virtual machine with 32 AMD EPYC
cores. It ran nothing else, but its host had other tenants. Each commit ran three times, in turn, with
0.4.0 first, and no run was left out. Latencies are those of the worst region, over the floor.

| | 0.4.0 (ccb5c98) | 0.5.0 (65479cc) |
|---|---|---|
| Servers' processor time for a write, in µs | 113.0, 95.5, 93.8 | 126.8, 127.9, 127.0 |
| p50, in ms | 6.9, 6.7, 6.8 | 7.4, 6.8, 6.8 |
| p99, in ms | 24.4, 12.3, 13.0 | 19.1, 12.2, 11.8 |
| Bytes between regions for a write | 2,529; 2,530; 2,532 | 2,934; 2,938; 2,949 |
| Packets for a write | 3.01, 3.03, 3.03 | 3.40, 3.41, 3.39 |
| Writes on the fast path, in % | 98.8, 98.9, 98.9 | 99.0, 99.0, 99.0 |
| Requests refused, and wrong answers | none | none |
| Seconds that the cores waited for their host | 29, 1, 0 | 2, 1, 2 |

The medians of processor time are 33% apart, and those of bytes 16%. Later commits change only documents
and the simulator. An earlier comparison, on another such machine, lacked the last few dozen fixes:

| | 0.4.0 (ccb5c98) | 6d1631d |
|---|---|---|
| Servers' processor time for a write, in µs | 116.4, 100.8, 96.6 | 128.7, 125.0, 127.4 |
| p50, in ms | 8.2, 7.5, 7.1 | 8.8, 8.5, 6.9 |
| p99, in ms | 35.0, 14.6, 13.3 | 15.9, 13.5, 14.3 |
| Bytes between regions for a write | 2,526; 2,530; 2,531 | 2,994; 3,007; 2,929 |
| Packets for a write | 2.97, 2.99, 3.01 | 3.30, 3.35, 3.40 |
| Writes on the fast path, in % | 98.7, 98.9, 98.9 | 99.0, 99.0, 99.0 |
| Requests refused, and wrong answers | none | none |
| Seconds that the cores waited for their host | 54, 19, 1 | 39, 1, 4 |

There the medians are 26% and 18% apart. In both comparisons, the proxies were late in the first run of
0.4.0.

We did not measure the fixes one by one. These touch every write:

- [D1000](bugs/D1000-sleeping-leader-runs-an-overdue-write.md) puts timestamps on the links, and has a
  gateway beside the leader probe the other voters in each round. It is the likeliest cause of the
  packets.
- The profile that guides the compiler was trained on 0.4.0. Each function that has changed since is
  compiled without it, so a part of the processor time would go with `scripts/train-profile`.

The run has no TLS, and its values do not compress. So it does not show what
[S1513](bugs/S1513-encrypted-links-are-compressed.md) costs, whose file has those figures. We measured
neither the peak rate nor many machines.

## Other requests

| Request | What it costs now | Fixes |
|---|---|---|
| A conflicting write from the leader's own node | One more round trip, to the second-nearest region | D1000, D2500 |
| A blocking pop that waits | One more round trip to its leader. An emptied key keeps a header for ten minutes | D1200, W1209 |
| A deletion or trim beside waiters | A round trip to the waiter, and up to 3 s if its node is silent | W1224, W2012 |
| A change of functions | A round trip to the furthest node, and 9 s before finalizing or beside a newly silent node | W1114 |
| `FLUSHDB` | Every key waits for two or three round trips | W1900 |
| `UNSUBSCRIBE` | A round trip to the furthest region | W1221 |
| A package's commands behind a `WATCH` | One or two more round trips | D1123, D1308 |
| A contended read across shards | In one run the median rose from 1.8 to 4.8 s | H300 |
| A bulk load | In one noisy run it took 9.7 s, where it had taken 2.6 s | H2607 |
| A deep pipeline of reads | 40,000 `GET`s take 1.7 to 2.1 s, where they took 1.0 to 1.8 s | H3540 |
| A package's `ONCE EVALSHA` | One more round trip just after its node has learnt the script. 300 calls behind a `NOSCRIPT` and an `EVAL` took 32 s, where they took 0.3 s | D3591 |
| A refused change of functions | 2 s, and 9 s before finalizing | W3602 |
| A package's stale read behind a command that waits | A round trip to the leader | W3601 |
| `restore --match` | Two more round trips for each tag | D1408, W2862 |

## Operators

- The upgrade from 0.3.0 needs a stop (D1522).
- A clean stop takes two more fsyncs, and one case that 0.4.0 served now waits (H1704, H2205).
- A rollback on disks that are over half full may wait 15 minutes for an interrupted backup (H3180).
- The wire's version is now 17, the data folder's 14, the node file's 7 and the backup's 7.
