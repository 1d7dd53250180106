# Finding what is slow, and a disk that fills

## Slow scripts, hot keys and big keys

An operator who tried 0.1.0 made each of these raise a region's p99 by up to 230 ms, and found it
named nowhere.

A gateway sees only how long a command waited, and everything behind a slow script waits. So the
samples are taken where commands run, in the leaders' executors, and any node gathers them for the
whole cluster.

| Sampling | Why not, or why |
|---|---|
| One command in 64 | A quiet cluster would show nothing for minutes. |
| One each few milliseconds | It favours the first command of each round. |
| **All at first, and half as many after each 32 samples, anew each second** | It is unbiased, exact when quiet, and takes about 350 samples a second from a thread that runs 60,000 commands. |

A command that is not sampled costs one random number and two comparisons. Costly commands and large
values are always noted, since one run of those matters. A cheap command is never called slow, even
if its thread was kept off the processor. On a crowded machine those would fill the slow log.

Keys' sizes are not stored, since that would make each `HSET` rewrite its header. The samples name
candidates, and `onetrip top` then measures those with `MEMORY USAGE`.

## A disk that fills

Two of three regions used to exit 70 ms apart.

Refusing writes as soon as any replica's disk is nearly full would let one machine stop its shards,
which no other fault of a minority can. So writes are refused only when no majority has room. Until
then a node that is about to run out holds its log, and so counts as stalled, like one whose disk
hangs. That needed no new rule in the protocol.

The refusal is `TRYAGAIN`, and not Redis's `OOM`. The gateway cannot know whether a send repeats a
write that was applied, and a final error would tell the caller that it was not.
