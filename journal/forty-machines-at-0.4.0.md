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

## Beside 0.1.0, on other machines

These forty were slower, and the worst lost half its time to other guests. 0.4.0 was e7f2c135, built
with link-time optimisation and the profile. **0.1.0 was built with neither**, which costs it about a
tenth. Each line is one run of 24 s at 600,000 writes/s. No answer was wrong in any run below.

| | p50 | p99 over the run | Refused | µs a write | Bytes between regions |
|---|---|---|---|---|---|
| 0.1.0 | 222, 70, 103, 90, 48 | 3,732, 1,944, 2,244, 2,371, 1,381 | 111,193 | 203 | 3,683 |
| 0.4.0 | 62, 60, 50, 40, 29 | 180, 169, 245, 345, 113 | 0 | 150 | 2,654 |

0.1.0 was beyond its capacity here, so these ratios flatter us. A UDP echo between two machines of a
region took 6.3 ms at the median during our run, and 4.0 ms during 0.1.0's. We send nearly twice the
packets: 41,000 a second from each machine against 22,000. Longer rounds are the first thing to try.

## A leading node's death and return

The generators in eu missed their start, so the load was only 450,000 writes/s. The death refused
nothing, and the slowest write took 2.1 s. eu won four of the six elections, and lacked over half of
the witnessed records, where us-west lacked one in a hundred.

Thirteen seconds after the return, **578,000 requests began to be refused, and a write took 22 s.**
The logs point to another node of us-east, which shares no shard with the one that had returned. Its
followers stopped hearing it in time, and it ran twelve threads on three cores' worth of time. It
took 8 s to call itself slow. It then gave four shards to a node that had itself been slow a moment
before. We did not record its stolen time, and do not know whether the return played a part.

## Full disks and little memory

We loaded 4.4 million players of 50 JSON-like keys in 14 minutes, with each node confined to 3,300 MB.
We then offered 600,000 writes/s for six minutes, and emptied a node in eu after two. **It failed:**
about 133,000 writes a second were completed, and 280 million requests were refused. All 39 generators
found their replies and their players' final state right. We did not wait for `onetrip verify`.

- **The caches gave way.** One leader's shrank from 940 MB to 100 MB within two minutes, while its
  process stayed between 2.1 and 2.9 GB. We do not know what held the rest.
- **The stores grew.** A store of about 12 GB came to 18 and 21 GB on two followers in sa and asia, and
  one machine's disk filled completely. Writes were then refused for want of space. We suspect a sweep
  of blob files, or compactions that had fallen behind.
- **Leaders kept changing:** 225 elections and 294 handoffs, counting those of the loading.
- **Sending snapshots is costly.** One sender's threads took 455 s of processor time. The emptied node
  had 11.7 GB again within six minutes, but had not reported every shard whole when we stopped.

## The release

Five and ten machines had shown the remedies for [full disks](six-times-the-memory.md) and for
[failures](leaders-under-load.md). The question was whether they hold on forty. The build was
f6f3bef5, with link-time optimisation and a fresh profile. [The results](../docs/results.md) have the
figures, and this is what lies behind them.

**Full disks failed again, twice, but for another reason.** Loading took under 7 minutes in place of
14, no disk filled, and leaders mostly stayed.

| | Writes a second | Reads a second | Refusals a second |
|---|---|---|---|
| Without link-time optimisation, straight after loading. We stopped it after five minutes, unchecked. | 540,000 to 580,000 | 380,000 | 2 million |
| The release, restarted and run for 80 s at a third of the rate: second minute | 590,000 | 520,000 | 0.6 million |
| The same, fourteenth minute | 490,000 | 300,000 | 4.1 million |

Cold requests rose from 20,000 to 72,000 a second in the second run, as the leaders' caches shrank. In
the first, the leading machines were 80 to 95% busy, and one's generator took over a core of it. We
think that the repeats keep the overload going, since each refusal costs a gateway and a generator on
the same machines. The next things to try are to find what holds a leader's memory, and to put the
generators on machines of their own. The full size was not run, since this had not passed.

**A death.** Requests were already being refused in second 0, before the fault, at about 2,000 a
second. We do not know why. The death raised that to 5,000, and it ended at second 21.

**Local reads.** At five reads a write, 0.02% of the recorded home reads were local. We suspect the
[known weakness](local-reads.md#left) that leases lapse when the log lags.

**What we lost.** We gave the machines back before all reports had been copied. So the surge, the local
reads and twice the peak rest on a few generators, and a cut of us-east gave no figure for the other
regions. That trial also outlasted our time limit. The next one, of restarts and bursts, then failed
without a report, and we did not see why.

## One machine, three times

| At 100,000 writes a second | 0.1.0 | 0.4.0 |
|---|---|---|
| 932c4fd5, on a host that withheld 3 to 7 cores | 161, 170 and 160 µs. One run refused 250,051 | 110, 109 and 108 µs |
| f6f3bef5, on a quiet host | 195, 196 and 193 µs | 100, 98 and 99 µs |

A crowded machine makes fuller batches, so it flatters the cost of a release that it overloads.

`scripts/results` also ran f6f3bef5 on a third machine, which lost about a tenth of its time to other
guests when we looked before and afterwards. There all six runs at 100,000 writes a second were
overloaded. They refused 107,000 to 831,000 requests in 9 s, and the one with JSON-like values
completed only 18,000 writes a second. No answer was wrong. Their warm-up was 3 s, straight after the
players had been created, and we did not separate that from the host's part.

The workloads were then run on a fourth machine, whose host was crowded too, and the results have
those runs. The reference workload held there, but 256 shards and TLS did not. On the third machine
256 shards had done better than 32. So neither has a clean figure for the release.
