# An honest workload, and a trial that survives its own stalls

## The problem

A study of the full size found that the generator flattered the store. Its active players had the
lowest numbers, so they lay together. Nobody ever logged in, though a login costs about 4 ms of
processor time and 40 kB of cache. A study of overloads found that failed writes waited up to 2 s,
where our packages wait under 1 s and send batches, whose refusal costs six times as much.

## What was built

| Question | Choice | What else we weighed |
|---|---|---|
| Where do active players lie? | A player's number is multiplied by the golden section of the region's count, modulo that count. | One large prime for all counts was the first try. For 3.2 million players its stride came to 0.4995 of them, which keeps neighbours in two runs. |
| Who leaves at a login? | Any active player, with equal chance. The newcomer takes its rank. | Drawing by activity would make the busiest players the shortest visitors. |
| How is a login timed? | It is two reads on one connection, and the second's latency is the login's. | A block would have been one request, but a backend sends a pipeline. |
| When is a write repeated? | At once, and then after 50 ms, doubling up to 1 s, each less up to half at random. | Failed reads are still not repeated, so that `refused` compares with older figures. |

Both replies of a login are checked, the saves byte for byte. The test also asks for one save more than
was loaded, and sees the run fail.

## The trial's script

- A load that stalled for a minute ended the script, which then killed its machine's node. Loading is
  now tried again, and a node serves until all have met, whatever became of its machine's part.
- Every generator used the first machine of each other region. They now spread over all.
- The generators shared the nodes' cores. `--driver` gives them machines of their own.

It was rehearsed with three nodes and three drivers as processes on one machine, with logins. No answer
was wrong, and the replicas were alike. The script still has no TLS.

## The stories of overload

`onetrip-lab experiment overload` replaces two older experiments, which each had their own idea of the
best rate. It now rises by 40% until a run refuses something or completes under 98%, and then bisects
three times. Refusals alone would not do, since 0.5.0 lets seconds of queue form before it refuses.

Two stories were run once on 0.5.0, to see that they show what the study found. Others took 45% of the
cores, and the generator ran up to 85 ms late, so these are no baseline.

| Story, at a best rate of 36,133 | Refusals after the cause | Requests refused | Slowest write |
|---|---|---|---|
| `busy-death` | until the run ended, 27 s later | 812,018 | 27 s |
| `small-surge` | the same | 814,349 | 19 s |

The other twelve stories have not been run yet.
