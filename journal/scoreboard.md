# Scoreboard for 0.6.0

After the second of four submissions. "Quiet" figures are three alternate runs beside 0.5.0, on 32 cores that ran
nothing else, with both built without link-time optimisation. Most others are single runs on a crowded machine.
[The checks](promises-of-0.6.0.md) and [where the time goes](where-the-time-goes.md) have pages of their own.

## Overload

The quiet runs used five nodes of one core, and took 19,000 writes a second for the best rate without searching.

| Target | | Figure |
|---|---|---|
| A surge completes 90% of the best rate | **missed** | Quiet, at three times: 105, 112 and 123% of 19,000, but 0.5.0 had 119, 146 and 130%. So that rate was too low, and we are 14% behind. After a search it was 64 to 72%, against 83%. |
| New requests are near the floor 3 s after it | **missed** | Quiet: 8 to 9 s, against 9 to 10. Half as many were refused, but the slowest write took 17 to 22 s, against 12 to 15. |
| A death at 70% refuses nothing, and no write takes over 1.5 s | **missed** in one run of three | Quiet: none refused, and 1.17, 1.69 and 1.31 s, against 1.55, 1.68 and 1.76. Bad seconds ended after 1 s, against 8 to 9. |
| A death or restart at 85%, and a slow leader | **missed** | All were worse than 0.5.0 before [the last two fixes](credits.md), and have not been run since. |
| A handoff delays no write by over 0.4 s | met | The slowest request took 0.48 s in all, of which 0.14 s is its floor. It took 0.8 s. |
| Local reads stay local | not measured | |
| One place refuses, and a third of the throttles are gone | **missed** | The old admission is deleted, but only about three rules of 36 went. Sessions still refuse at their bounds. |
| `redis-cli --pipe` loads 200,000 keys in 5 s | met | 3.1 to 3.8 s, against 8.4 to 8.7 |
| The simulator runs the credits | met | |
| Forty machines, and a silent leader in 0.6 s | not begun | |

## Network

| Target | | Figure |
|---|---|---|
| Nothing is refused at up to 1% of loss | met | 0.5.0 refused 209,232 at 0.1%. |
| p50 within 10 ms and p99 within 40 ms | **missed** in one run of three | In two runs of the final code, 4 to 5 and 13 to 16 ms at 0.01%, and 5 to 6 and 18 to 22 at 0.1%. A third had 18 and 71 at 0.1%. The machine was busy then, but only 4% of its own cores went to other work. Two of six earlier crowded runs missed too. |
| No loss costs nothing, and a small link drops under 3% | met | p99 was 12 to 18 ms, against 21. The small link dropped 0.5%. |
| A cold failover is as quick as a warm one | within the noise | It was 54 ms quicker to 53 ms slower in five runs. 0.5.0 was 580 ms slower. |
| 2,600 bytes with random values | met | Quiet: 2,539 to 2,544, against 2,986 to 3,014 |
| 1,700 bytes of JSON under TLS, with no secret given away | **missed** | Quiet: 1,909 to 1,939, against 3,200. An unescaped quote can [show a few letters](packed-json.md), so whether packing stays the default is open. |
| Metrics and status name a lossy link, and leaders leave it | met | |
| A region that reaches a majority writes | met | With three links cut, each region's first write took 0.2 to 0.3 s. |

## Cost

| Target | | Figure |
|---|---|---|
| 60% of the processor time | **missed, and worse** | Quiet: 200 to 204 µs in the reference run, against 175 to 182. Deployed, 324 to 330 against 314 to 317. |
| p50 and p99 over the floor are halved | **missed** | Quiet: 8 to 10 and 18 to 23 ms in the reference run, against 9 to 10 and 16 to 25. Deployed, 39 to 51 and 101 to 119, against 51 to 56 and 120 to 134. An earlier build, cc0e6258, had 26 to 28 and 54 to 59 there. What lost that is not known. |
| One round trip through the leader's own node | **missed** | An `MGET` takes 96 ms, from 186. [The other three](held-requests.md) still take 184 to 188. |
| Uneven loads are no slower | not shown | One or two runs each were no slower. The hot bank was not run. |
| A stale profile stops a release | half met | The guard exists. The profile is to be trained after the last change. |
| Forty machines, and the results page | not begun | Before this work they carried 600,000 writes a second, and refused 2%. |

## Size

| Target | | Figure |
|---|---|---|
| An overloaded leader takes 700 MiB | met | 653, from 1,092 |
| Metrics explain nine tenths of the memory, and a restart is warm | **missed** | About 40% is a remainder. A restart has 31% fewer cold requests. |
| A player takes 12 kB, and a cold read one read | met | 10.6 kB, from 22; 0.9 reads |
| A cold login takes two reads and 2 ms | **missed** | 1.8 to 2.5 reads and 3.3 ms |
| Deleted data gives its space back, and is erased | met | 300 MB came back in 68 s. Under a kill every 10 s, one name stayed 3 s or more too long. |
| One node carries 75,000 writes a second | **missed** | 51,000, with refusals |
| 300 nodes | **missed** | 175 start in 19 s. 300 were not run. |
| The trial | **missed** | 175 machines loaded two billion keys in 29 minutes. They completed 499,000 writes a second, and refused 47% of requests. None of 599 million answers was wrong. Five nodes crashed of [a bug that is fixed](bugs/H6300-overdue-cold-write-overflows-the-stack.md). The rebuild and `verify` did not finish. |

## Lost data, wrong answers and stops

| Target | | Figure |
|---|---|---|
| The known issues list no loss or wrong answer | met | They listed 25 in 0.5.0. |
| No waiter is overtaken | met, but for one lead | None of 2,640 was. One was overtaken on a starved machine during a clean stop, and not again in 18 rounds. |
| Functions, locks, order, three copies, moves, required tokens and the other fixable dangers | met | |
| No promise of 0.5.0 is weakened | **missed** | Beside 300 connections with costly scripts, the same user's light connection had a tenth of its writes refused. Shared untagged keys still take 1,560 ms for 164. |
| Changed tests are as strict | **missed** | A second reader found [ten that are weaker](changed-tests-of-0.6.0.md). One is repaired. |
| The old reproducers | not run | |

## Features and structure

| Target | | Figure |
|---|---|---|
| The proxy, streams, the feed's times, regions and Kubernetes | not begun | |
| The code for running beside 0.4.0 is gone, and the README has under 100 lines | met | |
| The manual has under 45,000 words | **missed** | About 50,000 |
| The gateway is a simulated state machine, and `commands` is layered | not begun | |
