# Threads that lose their cores, and what 0.7.0 costs beside 0.5.0

## The problem

On shared machines the host takes single cores away for 10 to 100 ms. A node answered that
[with more threads](bugs/H7860-starved-node-starts-more-threads.md), and
[one late thread](bugs/H7861-one-late-thread-holds-a-round-up.md) could hold up all of it. Large values also
had a p99 of 122 ms over the floor, where 0.5.0 has 6, and nobody had timed the last fixes.

No build here had link-time optimisation. Unless we say otherwise, figures are from six cores of a machine with a load of
60 to 120. Like runs differed threefold there, so the timed ones had real-time priority. No answer was wrong.

## What each change gains

| Change | Measured | Before | After |
|---|---|---|---|
| Workers that are apart leave a core for the rounds | One core, `workers=8`, costly scripts on all shards: threads | 17; 17; 17 | 2; 2 |
| | The p99 of `PING`, in ms | 19; 22; 21 | 5.5; 8.1 |
| | Its slowest | 31; 42; 29 | 57; 12 |
| | Scripts that ran | 1,946; 1,838; 1,950 | 1,024; 1,053 |
| All the changes | One node, 28,000 writes a second: threads alive | 10; 7; 7 | 6; 6; 6 |
| | p50 in ms | 6.5; 5.4; 6.1 | 6.1; 5.7; 6.3 |
| | p99 | 34; 19; 34 | 23; 25; 25 |
| | µs a write | 110; 111; 108 | 110; 108; 110 |
| | At 24,000, one thread is stopped for 30 ms in 150: writes within 10 ms | 71; 77; 71% | 73; 74; 85% |
| | p99 | 49; 49; 46 | 44; 43; 42 |
| The same, with other changes to placement and credit | Forty machines, one run each: cores' worth of shard threads that wait for a core | 25 | 20 |
| | Their processor time, in cores | 110 | 109 |

So the threads are bounded, and **the tail gains little**. We did not time the changes to the rounds apart from each other.

## What a stall still holds

A stopped thread holds the job in its hands: one runtime's sockets, its own workers, or the log. A write
passes six hops, and at each it needs two runtimes, a worker and often the log. If a host takes 5% of each core in long
pieces, we estimate that a hop meets a stall in 5% of cases, where it was 8. Either is far over 1%, so p99 is
still the length of a stall. Only going round the whole node changes that.

| Not built | Why |
|---|---|
| One share of time for all of a node's scripts | Threads that began together would still overdraw it, and there would be as many of them. |
| Threads that each keep several costly workers | With the default `workers`, only the last worker ever finds no thread. |
| Commands that never wait for the dispatcher's lock | We estimate that 1% of stalls fall inside it under players' load. Untagged pipelines hold it far longer. |
| Stopping a script by the clock alone, for [H261](bugs/H261-long-rounds-spaced-heartbeats-out.md) | On an eightieth of a core, the waits between two slices are already most of an election timeout. |
| Spinning between rounds, so that no core goes idle | We could not measure it, and a host may then take the core for longer. |

## The cost beside 0.5.0

These are three alternate runs on 32 quiet cores, before the changes above.

| Load | Release | µs a write | p50 | p99 |
|---|---|---|---|---|
| Reference | 0.5.0 | 177; 174; 174 | 10.3; 8.6; 9.2 | 30; 18; 21 |
| | 0.7.0 | 179; 181; 179 | 12.1; 12.4; 11.6 | 22; 24; 21 |
| Uneven | 0.5.0 | 241; 249; 266 | 9.9; 9.5; 10.0 | |
| | 0.7.0 | 271; 272; 265 | 11.8; 12.2; 11.7 | |

**Both are still slower.** The uneven load is no worse off than the reference, and at 4,000 writes a second the two releases
had medians of 7.7 and 7.5 ms. So we put the 2 ms down to the length of the rounds, and not to trades.
[Shorter rounds](rounds-on-a-busy-machine.md#what-the-reference-run-waits-for) buy it back for a tenth more processor time.

**The last fixes cost little.** Forty machines took 215 µs a write with them and 214 without. Two pairs of labs side by side
took 398 and 388 against 379 and 381.

Beside those, 0.5.0 took 173 µs, but it refused a fifth of its reads. Nodes that led 16 shards used 4.1 cores against its 3.9.
The larger gap is in nodes that have cores to spare, and spend them on rounds of half the length: 2.0 cores against 1.45 in sa.

**A slow machine that has once been busy stays in rounds.** At 100 writes a second each node used 0.30 to 0.48 cores, since heartbeats
alone kept it there and its rounds were mostly empty. At 60 a second, 0.5.0 used 0.14 to 0.26. We tried ending rounds that are under 60% useful. The
nodes then went in and out of them, and used 0.22 to 0.51, so that was dropped. Rounds that lengthen while they are empty are untried.

A profile with whole stacks, of ten nodes with TLS at a light load, again has no large item. Links take 25% of the shard threads, Redis
connections 12%, the sessions 9%, and the log 3%. Copying is 7% in all, and only TLS's reads have over a quarter of a percent of it.

## Large values

On quiet cores every second has a p99 of 2 to 5 ms over the floor, but for the ninth, which is bad in all regions and worst in us-west.
**The cause is leaders that gather, and not the size of the values.** Creating the players is a burst, which spreads the
leaders. After a burst of under 10 s, all 16 of us-west's return in one instant, once the lull has lasted as long. We suppose that
0.5.0 takes over 10 s to create these players, and so holds its leaders for two minutes.

A node on crowded cores never counts as lightly loaded, which hid this from our runs. So we patched one to judge its load as if it had 28
cores. In the second of the handoffs, p99 was 124 ms over the floor in us-east and 166 in us-west, against 4 to 40 in the other seconds.

**This is not fixed.** Handing off one by one would delay as many writes, and a hold of two minutes would only move them out of the run.
Without trades, gathering gains about 2 ms on the ordered path. So the cure is to gather only for trades, which changes where an idle cluster is led.

| Wrong guess | What ruled it out |
|---|---|
| Large requests run out of credit | No shard was short of it once the players existed. |
| The store lags after the creation | Flushes at 15 MB/s changed nothing. |
| The log reaches its bound, or a flush stalls the node | A run of 24 s passed both, with a p99 under 60 ms in every second. |
| The last writes are left unsent | The last second of a run at 4,500 a second was like the others. |
