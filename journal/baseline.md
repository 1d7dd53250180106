# The baseline, and comparisons since

The baseline is `4e8a07c73c0d60cfc947f0d1371e5ff3e38f5dc4`, the first commit with both a serving
cluster and the load generator. On a fresh machine, install `libclang1-14` before building it: its
install script fails to. "After" is `3929ca6`, so it includes the protocol's changes
([leader-under-load.md](leader-under-load.md)) as well as those in [cpu.md](cpu.md).

    nice -n -9 onetrip-lab up --dir .lab/a &
    nice -n -9 onetrip-lab bench --cluster .lab/a/cluster.json --rate 50000 --seconds 15 --timeline

One 32-core virtual machine ran everything, with default settings, and each commit used its own lab.
Other jobs ran beside it at times, hence the `nice`. These are all the runs of the comparison, in
order. Latencies are of player writes, in ms.

| | offered/s | seconds | done/s | refused | µs a write | p50: us-east, us-west, eu, asia, sa | p99 |
|---|---|---|---|---|---|---|---|
| the floor | | | | | | 90, 100, 140, 150, 175 | |
| baseline | 50,000 | 15 | 45,495 | 141,653 | 311 | 94.4, 107.3, 144.9, 181.1, 179.5 | failed |
| after | 50,000 | 15 | 50,016 | 0 | 342 | 94.0, 103.8, 144.1, 154.5, 178.9 | 97.0, 107.2, 147.3, 160.8, 182.1 |
| baseline | 50,000 | 15 | 39,526 | 329,325 | 319 | 100.5, 124.4, 156.3, 203.1, 190.6 | failed |
| after | 50,000 | 15 | 50,035 | 0 | 336 | 93.9, 103.7, 144.0, 154.4, 178.8 | 97.1, 106.7, 147.3, 158.3, 182.0 |
| baseline | 50,000 | 15 | 39,003 | 350,894 | 316 | 97.1, 123.8, 149.9, 206.1, 186.6 | failed |
| after | 50,000 | 15 | 50,194 | 3,449 | 309 | 94.4, 104.1, 144.5, 155.1, 179.2 | 308, 365, 396, 436, 403 |
| baseline | 10,000 | 60 | 10,019 | 0 | 775 | 92.7, 102.7, 142.8, 153.1, 177.8 | 95.1, 106.4, 145.8, 166.7, 180.9 |
| after | 10,000 | 15 | 9,982 | 0 | 1,106 | 92.9, 102.9, 143.1, 153.2, 178.0 | 95.1, 105.5, 145.8, 155.9, 180.9 |
| after | 100,000 | 20 | 100,054 | 0 | 186 | 99.8, 108.3, 149.4, 165.1, 182.9 | 482, 509, 553, 602, 561 |

- **Gained:** the baseline could not carry 50,000 writes/s. Now twice that is carried without a
  refusal.
- **Lost:** a lightly loaded cluster uses more processor time, since twice as many threads wake up.
- **Met:** p99 within 10 ms at 10,000/s. At 50,000/s it was met in one run, missed by 0.8 ms in asia
  in another, and far off in the third.
- **Missed:** p50 is 2.9 to 3.2 ms over the floor at 10,000/s and 3.7 to 5.1 at 50,000/s, against 3.
  At 100,000/s a write costs 186 µs against 150 (156 to 175 in earlier runs), and p99 is hundreds of
  milliseconds over, against 25: in that run 257 of one follower's 15,032 fsyncs took over 25 ms.

## The second comparison

d170d30 against the baseline, alternately, on a fresh 32-core machine that ran nothing else. Its
cores are slower than those above, and its disk stalls under long writing. Runs of 15 s, in order;
ranges are over the five regions, in ms over the floor.

| | offered/s | refused | µs a write | p50 | p99 |
|---|---|---|---|---|---|
| baseline | 50,000 | 322,345 | 361 | 5.5 to 59 | failed |
| now | 50,000 | 0 | 316 | 4.3 to 4.9 | 176 to 198 |
| now | 100,000 | 6,039 | 179 | 8.2 to 23 | 118 to 216 |
| baseline | 50,000 | 338,018 | 353 | 4.8 to 58 | failed |
| now | 50,000 | 0 | 315 | 4.6 to 5.5 | 11 to 13 |
| now | 100,000 | 719,679 | 210 | 96 to 179 | failed |
| baseline | 50,000 | 465,829 | 377 | 7.9 to 72 | failed |
| now | 50,000 | 0 | 316 | 4.7 to 5.5 | 10 to 13 |
| now | 100,000 | 88,515 | 180 | 11 to 55 | failed |

That machine does not hold 100,000/s. The faster one did at 161 µs with none refused, and p99 13 to
76 over. In most of its seconds p99 was within 15 ms; the others, which hit asia hardest, were
[explained later](cores.md).

## The third comparison

b5dd6fc against 7d64a0e, which adds [cores of their own](cores.md), link-time optimisation and
shorter slots. Alternate runs of 12 s on the slower kind of machine, whose host was short of cores
throughout.

| | waited for the host, core-seconds | at 50,000/s: µs a write | p50 | p99 | at 75,000/s: µs a write | refused |
|---|---|---|---|---|---|---|
| before | 97 | 292 | 9 to 12 | 29 to 44 | 234 | 169,455 |
| after | 169 | 250 | 7 to 9 | 20 to 23 | 207 | 343,727 |
| before | 106 | 314 | 5 | 10 to 11 | 233 | 390,689 |
| after | 228 | 241 | 15 to 19 | 43 to 55 | 203 | 348,962 |
| before | 101 | 315 | 4 to 5 | 9 to 11 | 244 | 549,693 |
| after | 128 | 255 | 9 to 11 | 24 to 33 | 217 | 130,409 |

A write is 14 to 23% cheaper, but **latency was worse in two pairs of three**, and the host kept us
waiting for longer. [cores.md](cores.md#when-the-host-is-short-of-cores) has what we did about it.
Neither commit holds 75,000/s there.

## The fourth comparison

e2be4e5 against 6c18c2d, which adds [cheaper allocations](cpu.md#waiting-for-memory),
[slack](slack.md) and [IO priority](disk-stalls.md#sharing-a-slow-disk). Alternate runs of
15 s on the slower kind of machine, in order; ms over the floor. No answer was wrong, and nothing
was refused at 50,000/s.

| | waited for the host, core-seconds | at 50,000/s: µs a write | p50 | p99 | at 100,000/s: µs a write | p50 | refused |
|---|---|---|---|---|---|---|---|
| before | 39 | 276 | 5.5 to 6.2 | 340 to 390 | 226 | 944 to 2,554 | 1,248,070 |
| after | 15 | 251 | 3.5 to 4.0 | 18 to 20 | 155 | 6.4 to 8.2; p99 169 to 248 | 0 |
| before | 28 | 298 | 4.2 to 4.8 | 195 to 244 | 200 | 474 to 945 | 867,349 |
| after | 29 | 259 | 3.6 to 4.1 | 90 to 139 | 175 | 517 to 718 | 734,803 |
| before | 143 | 251 | 12 to 16 | 100 to 131 | 263 | refused | 1,614,436 |
| after | 99 | 257 | 5.4 to 5.9 | 34 to 70 | 180 | 535 to 1,548 | 784,924 |
| before | 66 | 267 | 6.3 to 7.7 | 30 to 55 | 250 | 2,725 to 3,873 | 1,212,677 |
| after | 8 | 237 | 3.3 to 3.6 | 12 to 14 | 175 | 423 to 505 | 744,828 |

Latency was better in every pair at 50,000/s, but so was the host in three of them. The costs at
100,000/s are mostly those of an overloaded cluster. Neither commit meets the targets on that
machine. On the faster one, a single pair at 50,000/s on a RAM disk went the other way: 173 µs
before and 184 at 2033bf2, both with p99 under 4 ms over.

## Against the baseline again

4e8a07c against 6c18c2d, alternately, for 15 s each, on a fresh machine whose host was short of
cores. Latencies are ms over the floor, as ranges over the regions. No answer was wrong.

| | waited for the host, core-seconds | at 10,000/s: µs a write | p50 | p99 | at 50,000/s: done a second | refused | µs a write | p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| baseline | 323 | 859 | 9 to 11 | 21 to 24 | 23,378 | 858,401 | 546 | refused | refused |
| now | 185 | 656 | 4.3 to 4.9 | 9 to 11 | 49,661 | 0 | 292 | 13 to 16 | 49 to 107 |
| baseline | 142 | 915 | 3.4 to 4.0 | 72 to 79 | 22,301 | 876,064 | 536 | refused | refused |
| now | 57 | 685 | 2.8 to 3.2 | 5 to 6 | 49,569 | 0 | 295 | 9 to 11 | 303 to 348 |
| baseline | 13 | 937 | 3.6 to 4.1 | 8 to 9 | 26,999 | 727,334 | 539 | 85 to refused | refused |
| now | 123 | 679 | 2.9 to 3.3 | 6 to 7 | 49,640 | 0 | 297 | 15 to 20 | 237 to 338 |

A write is a quarter cheaper at the light load, and the machine carries about twice as many. But its
p99 at 50,000/s is far from the target there, and at 10,000/s we write more to the disk than the
baseline did: 5.4 to 7.2 kB a write against 4.4 to 4.5. We traced neither.
