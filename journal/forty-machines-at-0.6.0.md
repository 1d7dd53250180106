# 0.6.0 on forty machines

## The questions

One machine has no node with 39 peers, and its generators share the nodes' processor. So only forty can say:

1. At 600,000 writes a second with TLS, how far is p99 from what a ping takes, beside 0.5.0 on the same machines?
2. What do a leading node's loss of power, a stalled log, a cut region and a surge then cost?
3. Are twice the peak, and five local reads a write, carried?

Our machines' time allowed one sitting of 24 minutes, and no further try at [the full size](full-size-trial.md).

## The machines

Forty shared virtual machines of 8 cores ran the nodes, with 256 shards, TLS and a password. 25 others, with 92 cores
in all, made the load, with random values. We replaced two nodes before the start, whose hosts took 37% and 75% of their
time. During the runs the hosts took 7% from the mean leader and 14% from the mean follower, and a third from a few. The
network is a tunnel in user space, with packets of up to 60,000 bytes.

0.6.0 was 037b23be, with link-time optimisation and a profile that was some hours old. So it lacked
[the last change to the door](closed-in-a-surge.md), and the last to elections. 0.5.0 was the release, under the same
generator. **Every figure is from a single run.** No answer was wrong in any of the six runs.

## The peak, and failures

One run of 190 s offered 600,000 writes a second and as many reads. The node that was to fail had no players. We deleted
the reports of 0.5.0's generators in us-east by mistake, before they had been copied. So we ran its first 65 s again.

| Seconds 0 to 34, ms over the floor | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| 0.6.0: p50; p99 | 76; 162 | 67; 274 | 78; 284 | 71; 289 | 50; 141 |
| 0.5.0, first run | | 75; 264 | 45; 188 | 48; 226 | 48; 177 |
| 0.5.0, second run | 102; 494 | 106; 612 | 89; 564 | 105; 715 | 62; 409 |

**The two runs of 0.5.0 differ by more than the releases do,** so this shows no gain. A ping's p99 was 34 to 42 ms over
its least, so the target of 25 ms beyond that is missed by 80 ms or more. A write took 138 µs over the whole run, against
142 and 137, and 2,882 bytes between regions, against 3,218 and 3,134. The mean leader was 38% idle. Its five stages waited
10 ms in all, and a reply then waited 24 to 30 ms behind its connection's earlier ones. Four nodes in the two best regions
called themselves slow, and led nothing.

These count the four regions other than us-east, for which we have both releases. All five regions' figures for 0.6.0
are in brackets where they differ.

| Seconds | What happened | 0.6.0: refused; slowest write | 0.5.0 |
|---|---|---|---|
| 34 to 50 | A node that led 16 shards fell silent at 35. | None; 1.1 s (2.8 s) | None; 1.7 s. The second run refused 9,362 in all five, and took 3.1 s. |
| 50 to 80 | It was started again at 50. | None; 2.9 s (8.8 s) | 12,895; 7.8 s |
| 80 to 86 | Its log's connections were blocked. | None; 7.2 s, for writes that need the log | 6,248; 7.7 s |
| 86 to 105 | It then fell silent, and was started at 95. | None; 2.1 s (2.3 s) | 26,854; 9.3 s |
| 105 to 136 | us-east was cut off. | 1,828; 4.5 s | 4,876; 4.9 s |
| 136 to 158 | It returned, with 30 s of repeats. | None; 2.1 s | 411,680; 10.6 s |
| 160 to 170 | Three times the rate was offered. | 1.4 million; 32 s | 2.1 million; 20 s |

- **Failures refuse far less than with 0.5.0,** but the slowest writes miss their 1.5 s. We did not count how many writes were
  unordered when the node fell silent the second time. Six seconds of a usual leader's are over 200,000.
- From second 61 to 74, writes from us-east took up to 8.8 s, and 14,061 requests lost their connection. The other regions saw
  little of it, so we suspect a starved gateway there, and not the return.
- The surge completed 1,052,000 writes a second, so it did not lower the rate. In the four regions that was 841,000, against 758,000.
- **But 4.3 million requests lost their connection in it,** and 2.1 million of those in the four regions, where 0.5.0 lost 3,067.
  0.5.0 was back to normal 10 s after the surge, and 0.6.0 was not after 20. One machine showed such closings too, and
  [the door was changed](closed-in-a-surge.md) for them. That change has not been tried on forty.

## Twice the peak, and local reads

The generators' machines were over 90% busy in these runs, and sent late. Tokens lasted only 9 or 10 s, which
[costs connections](closed-in-a-surge.md) as soon as there is a backlog.

| 1,200,000 writes a second for 30 s, with `--routing cluster` | Writes and reads a second | Refused | Lost a connection | p50 over the floor, ms | µs a write |
|---|---|---|---|---|---|
| 0.6.0 | 1,124,000 and 1,139,000 | 3.5% | 1.1 million | 349 to 551 | 118 |
| 0.5.0 | 1,142,000 and 953,000 | 21% | 0.6 million | 192 to 608 | 109 |

**Five local reads a write were not carried.** Of 600,000 writes and 3 million reads a second, 571,000 and 1.9 million
were completed, and 31 million requests lost a connection. Under 1% of the home reads were local. We did not find why.
`onetrip verify` then found all 256 shards alike.
