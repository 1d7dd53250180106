# 0.4.0 on forty machines

## The questions

The new data path has run only on one machine and on ten. Neither has a node with 39 peers, or seven
requests in eight forwarded within their region. So only forty can say:

1. Whether p50 and p99 over the floor at 600,000 writes/s are half of 0.1.0's, and what limits the rate.
2. What a leading node's death and return, a cut region, a starved machine and a surge then cost.
3. Whether full disks and little memory hold the rate for 15 minutes, through a rebuild.

## A first look, before the work on failures and cost

Forty 8-core AMD EPYC machines, which lost 0 to 25% of their time to other guests. The build had no
link-time optimisation. Each line is one run of `scripts/trial`, with 1,000 connections a machine.
The figures are for us-east, us-west, eu, asia and sa, in ms over the floor.

| 600,000 writes/s | p50 | p99 of the median second | µs a write | Packets/s a machine |
|---|---|---|---|---|
| Defaults | 38, 32, 29, 20, 23 | 129, 101, 132, 106, 91 | 154 | 41,000 |
| 3 shard threads, 2 network threads, rounds of up to 5 ms | 41, 33, 32, 28, 23 | 98, 89, 79, 77, 67 | 140 | 34,000 |

Nothing was refused, and no answer was wrong. Of 1,200,000 writes/s about 900,000 were completed,
with us-east's machines saturated.

- Reads are as slow as writes, so the disk is not the cause.
- The waits that the nodes measure add up to about 17 ms of a median write's 40. We have no measure
  of the rest, and suspect the tunnel that joins these machines. It runs in user space, takes 1.5 of
  each machine's cores, and is passed four times by a write.
- A leading machine ran 12 busy threads of ours on 8 cores, beside the tunnel and the generator.
  Fewer threads shortened the tail.
