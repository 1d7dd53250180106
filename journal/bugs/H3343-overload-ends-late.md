# H3343: an overload can end long after its cause

This bug is open. [Credits](../credits.md#results) have replaced the limits that are described below, and
[the newest entry](../closed-in-a-surge.md) has today's figures. At about 85% load, 3 to 12% of new requests are
still refused 3 to 11 s after a threefold surge, and the slowest write takes 26 to 29 s. At about half
of the capacity, refusals of new requests ended within 3 s.

## How it showed

On forty machines, requests were still refused 20 s after a surge, and local reads collapsed under
load. `onetrip-lab experiment recovery` looks for the same on one machine. Five nodes share three
cores, and get half of their best rate from clients that repeat. Refusals should end within 10 s.

These are the seconds until the last refusal, in one run each. A run ends 20 s after the cause.

| | Control | Surge | Failover | Slow leaders | Restart of all |
|---|---|---|---|---|---|
| 10,066 writes a second, before the fixes below | 0 | 7 | 0 | 5 | 6 |
| 2,556 with five local reads each, after H3340 | 0 | 20 | 0 | 19 | 9 |
| The same after H3341 | 0 | 20 | 20 | 1 | 9 |

Other work shared those cores, at load averages of about 40 in the first row and about 100 or more in
the others. So the capacity changed from second to second, and one figure proves little. In a further
run with local reads, at 10,000 writes a second, the control itself had a fifth of its requests refused.
In the last row, the surge's run had refusals before the surge, and the failover's had none until 18 s
after the failover. Neither counts for or against the fix.

## The causes

Two are fixed: [a new leader's distance](H3340-further-leader-passes-for-a-queue.md), and [the leases of
a node that was slow](H3341-local-reads-stay-off-after-a-slow-spell.md). Three more are suspected.

- A limit grows only while the seeming queue is under 15 ms, but a node without a limit tolerates 80 ms
  and more. So one node can stay limited beside others that keep the cluster busy. After one surge, a
  single region went on refusing for 9 s longer than the rest, with every lease running.
- When leases lapse, their reads load the leaders. From 10 s after a surge only 43% of the home reads
  were quicker than a round trip, against 98% in the control. That count cannot tell
  a lapsed lease from a local read that waited for a core.
- Only trials on forty machines have shown [caches that shrink](../six-times-the-memory.md#what-is-not-solved).

## Why it is not fixed

A limit that probes upwards would address the first, and was not tried. A like change once
[made the nodes' shares drift apart](../onset-and-end-of-overload.md#the-end), and the runs above are too
noisy to judge one by. There is no test, since tests assert no speed.
