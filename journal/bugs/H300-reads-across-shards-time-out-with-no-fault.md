# H300: reads across shards time out under load, with no fault (open)

## How it showed

The outside checker keeps eight keys, one in each shard, which get about 17 writes a second in all.
About 11 reads a second ask for two or three of them, by `MGET`, `MULTI` or `EVAL_RO`, and do not
wait for each other. Beside the checker's other clients, most of these reads get `TRYAGAIN the
transaction could not get its keys in time` after 10 s. The checker does not judge their times, so
it passes. No answer was wrong.

These runs had seed 91233, five regions, 30 s of load and no fault, on a crowded machine.

| Commit | Other clients | Timed out, of those sent after the first 10 s |
|---|---|---|
| b542b10 | All | 153 of 284 |
| f25aecf | All | 162 of 294 |
| a8cc957 | All | 200 of 299 |
| a8cc957 | Two | 0 of 306, with a median of 0.2 s |

In the third run no node stalled. The median was 0.4 s for commands on one of these keys, and 0.2 s
for the probes. Under faults, 1,196 of 5,144 timed out with seed 91227, and 10,718 of 13,322 with
seed 91208, whose nodes were short of cores.

PROMISES.md promises no time for transactions that want the same keys. But these only read, and
their rate is far below the 400 to 900 a second of [H23](H23-contended-trades-wait.md).

## The cause

We do not know it. The first reads take under a second, and then the wait grows, so a queue builds
up. We guess that reads which fall back on locks take turns more slowly than they arrive.

## What was tried

A small program with 15 `APPEND`s and 15 `MGET`s a second on eight keys, and no other clients, had
no timeout. It had none after 4 s of a stalled log, a paused leader or a slow link either. So only
the checker's full load shows the bug so far. No fix has been tried, and there is no test.
