# Scoreboard for 0.6.0

After the first of four submissions. Speed work had not begun.

## Lost data, wrong answers and stops

| Target | | Figure |
|---|---|---|
| Function libraries are in the shards, and change at one instant | met | No old code ran after new in 45,000 checked calls beside 500 changes. |
| Waiters are in the shards, and no pop answers nil beside an element | met | The simulator follows each element, and a tester lost none in 19 loads. |
| No waiter is overtaken | met | All known cases are fixed, the last being [a write that was held for 3 s](bugs/W6000-held-write-overtakes-a-waiter.md). |
| The other fixable dangers are fixed, with plain writes at the floor beside trades | met | With 5% trades, the simulated p99 is 1 ms over the floor, where the review's fix gave 49. |
| The four scripts on promises pass, and the leads are traced | met, but for one lead | Five jobs that one record lacked are still untraced. |
| A key with no tag keeps its place | met, at a cost | An unlock overtook its gift in 0 tries of 30, from 19. A multiplexing client takes 288 ms for 152, and ten of them on shared keys 1,560 for 164. Some heavy pipelines now time out. |
| Three nodes in one region keep three copies | met | Three disks were wiped in turn, and none of 40,103 writes was wrong. |
| A move from Redis changes nothing silently | met | It is tested on Redis 7.0 and 8.8 and Valkey 9.1. |
| Logs, look-ups, pipes, open files, probes and full ports stop nothing | met | All seven scripts pass. |
| A user's setting refuses writes that have no token | met | None of 58 forms got past it. |
| No test depends on unseeded randomness | met | `scripts/check-seeds` looks for it. |
| The old reproducers are no worse than before | **missed** | 159 of 164 pass. Four fail as before, and [one more](bugs/O6001-full-store-cannot-reclaim-a-shard.md) in half of its runs. |
| No promise of 0.5.0 is weakened | **missed** | No line has gone, but [three waits or refusals are new](promises-of-0.6.0.md). |
| The known issues list no loss or wrong answer | **missed** | They list no loss, and one wrong order, where they listed 25. |

## Structure and documents

| Target | | Figure |
|---|---|---|
| The code for running beside 0.4.0 is gone, and requests carry a version | met | |
| The README has under 100 lines | met | 86 lines |
| The manual has under 45,000 words | **missed** | It has 48,600, from 73,000. Without the changelog it has 43,200. |
| The gateway is a simulated state machine, and `commands` is layered | **missed** | Not begun |

## The main job

| Target | | Where it stands |
|---|---|---|
| Overload | **missed** | `experiment overload` exists. On 0.5.0, refusals outlast a death at 85% by over 27 s. |
| Network | **missed** | `experiment lossy-links` exists. On 0.5.0, p99 is 7.2 s over the floor at 0.01% of loss. |
| Cost | **missed** | Not begun |
| Size | **missed** | The generator scatters its players and logs them in, and the trial's script is mended. |
