# Scoreboard for 0.6.0

After the last of four submissions. "Quiet" figures are from 32 cores that ran nothing else, beside 0.5.0, with both
built without link-time optimisation. They are single runs unless several are given. Figures of linked "release builds" are from
such a machine too, but with that optimisation, and are medians of three alternate runs unless each is given.
The others are single runs on a
crowded machine. [The checks](promises-of-0.6.0.md), [the full size](full-size-trial.md) and [where the time
goes](where-the-time-goes.md) have pages of their own.

## Overload

The quiet runs used five nodes of one core. The best rate was 24,398, the mean of two searches and perhaps too high. That of 0.5.0 was 22,381.

| Target | | Figure |
|---|---|---|
| A surge completes 90% of the best rate | **missed** | Quiet, at three times: 91, 77 and 74%, against 88, 88 and 77. At 1.5 times 97%, with four connections 99%, with TLS 79%, and through `BATCH` 63%. At ten times an earlier build had 34%, and the last run timed out. These shares were not measured again after [the last changes](closed-in-a-surge.md). Just before those, release builds at equal loads completed 34,300 and 37,500 writes a second, against 30,800 and 31,400. [Release builds](results-of-0.6.0.md#the-release-beside-050) on 32 cores completed 166,297 and 118,381 a second in a fourfold surge from 90,000, against 97,320 in one run. |
| A backlog drains at 90%, and new requests are near the floor 3 s later | **missed** | Quiet: 98, 85 and 80%, against 111, 91 and 96. Bad seconds lasted over 14 s. A fifth as many new requests were refused, but **the slowest write took 39 s, against 21 to 24**. After the last changes it took 26 to 29 s near 85% load, but 3 to 12% of new requests were refused, where one earlier run had none. On 32 cores at 65,000 writes a second, under 1% of new requests were refused from 2 s after a fourfold surge. [Release builds](results-of-0.6.0.md#the-release-beside-050) at 90,000 refused 0.0 and 0.6% from 13 to 23 s after one, against 82% in one run. |
| A death at 70% refuses nothing, and no write takes over 1.5 s | **missed** | Quiet: 24,100 were refused, and a write took 9.4 s. With 19,520 for the best rate, none was, and it took 1.9 to 2.7 s. |
| A death at 85% | met | Quiet: the last bad second was 4 s after the return, against over 14. |
| A restart at 85%, and a slow leader | **missed** | The restart missed. A slow leader's load recovered in 1 s, but what it does to other shards was not measured. |
| A handoff delays no write by over 0.4 s | met | 0.48 s in all, of which 0.14 s is the floor. It was not measured again. |
| Local reads stay local | half met | 95% at 70%, but 33% with a surge. The story of lapsed leases timed out. |
| One place refuses, and a third of the throttles are gone | **missed** | About four rules of 36 went. The door has since lost two rules of its own, and gained two. |
| `redis-cli --pipe` loads 200,000 keys in 5 s, and the simulator runs the credits | met | 3.1 to 3.8 s. It was not measured again. |
| A write through a silent leader takes 0.6 s | **missed**, narrowly | Quiet: 550, 579, 637 and 602 ms, from 1,200. A stop of 150 ms caused no election. |
| [Forty machines](forty-machines-at-0.6.0.md): a death refuses nothing, and no write takes over 1.5 s | half met | None was refused, where 0.5.0 refused 9,601 and 12,895. The slowest write took **2.8 s**, and one 8.8 s soon after the return. |
| Forty: after a stalled log, no write takes over 2.5 s | met | 2.3 s and none refused, against 9.3 s and 26,854. |
| Forty: a cut region makes the others refuse nothing | **missed** | 1,828, against 416,556 |
| Forty: three times the peak does not lower the rate | met | 1,052,000 writes a second. But **4.3 million requests lost their connection,** which is worse than 0.5.0. |
| Forty: five local reads a write | **missed** | 1.9 of 3 million reads a second, and under 1% were local. |

Until an upgrade is finalized there are no credits. With them switched off, a surge had not ended after 14 s.

## Network

| Target | | Figure |
|---|---|---|
| Nothing is refused at up to 1% of loss | met | 0.5.0 refused 209,232 at 0.1%. |
| p50 within 10 ms and p99 within 40 ms | met in eight runs of nine | [Quiet](ordinary-networks.md#on-a-quiet-machine). At 0.1%, p50 was 6.4 to 9.8 and p99 16 to 35 ms. At 0.01%, p50 was 7.3, 8.0 and **11.0**, and p99 19, 21 and 32. The host withheld a core in the last. |
| No loss costs nothing, a small link drops under 3%, and a cold failover is as quick as a warm one | met | Quiet: with no loss, p99 was 8, 10 and 17 ms. That of 0.5.0 was 11 and 21, on other days. A small link dropped 0.62%. Cold failovers took 760 and 767 ms, and warm ones 769 and 758. |
| 2,600 bytes with random values | met | [Release builds](results-of-0.6.0.md#the-release-beside-050): 2,562 against 2,955, or 87% |
| 1,700 bytes of JSON under TLS | **missed** | [Release builds](results-of-0.6.0.md#the-release-beside-050), with 256 shards: 1,972 against 3,200, or 62%, and 1,917 against 3,141 with routing. On a crowded machine, 1,868 with 32 shards and 1,701 with 4. |
| No size gives a secret away | met, after a fix | [A second try](packed-json.md#a-second-try-at-a-secret) found nothing in the packing, but guessed a key's name from abridged entries. Under TLS those now match only wholes. Only its author has tried that fix. |
| Metrics and status name a lossy link | met | |
| A region that reaches a majority writes | met, but for rare cases | Both failing schedules pass. Of 900 harsh stories, [six](bugs/H2600-half-of-the-links-are-down.md) have no leader after 6 s, where eight had none. |

## Cost

| Target | | Figure |
|---|---|---|
| 60% of the processor time | **missed** | [Release builds](results-of-0.6.0.md#the-release-beside-050): 123 µs against 134 in the reference run (92%, and the ranges overlap), 271 against 272 deployed (100%), and 263 against 279 with routing (94%). |
| p50 and p99 over the floor are halved | half met | [Release builds](results-of-0.6.0.md#the-release-beside-050): 5.7 and 10.0 ms against 7.3 and 17.0 in the reference run (**78 and 59%**). Deployed, 17.3 and 64.4 against 59.2 and 192.9 (29 and 33%), though one run of 0.5.0 had 23.2 and 85.0. With routing, 7.3 and 88.9 against 20.7 and 163.2 (35 and **54%**). |
| Requests are slices of one buffer | not built | [A profile](one-buffer-a-round.md) gives that design 2%. |
| One round trip through the leader's own node | **cannot be had** | [The reason](held-requests.md) is two machines that freeze together, and the README says what it takes. An `MGET` takes one. |
| Uneven loads are no slower | **missed** | [Release builds](results-of-0.6.0.md#the-release-beside-050): the uneven load has a p50 of **11.0 ms against 8.3** (133%), with 99% of the p99 and 101% of the processor time. Large values have a p99 of **122 ms against 6.3**, with 59% of the p50 and 82% of the time. Beside the guild bank, p50 is 58%, p99 57% and the time 101%. One connection was no slower on one node. Short pipelines of untagged keys run at a third of 0.5.0's rate. They [no longer stall](order-without-tags.md#waste-that-a-profile-and-a-loop-found) on busy keys, and a long one takes a fifth less time. |
| A stale profile stops a release | met | |
| [Forty machines](forty-machines-at-0.6.0.md): p99 within 25 ms of a ping | **missed** | 141 to 289 ms over the floor, where a ping had 34 to 42. 0.5.0 had 177 to 264 in one run, and 409 to 715 in another. |
| Forty: twice the peak with none refused | **missed** | With routing, 1,124,000 writes a second and 3.5% refused, against 21%. |
| The results page | met, but etcd is 3.5 and 0.1.0 was not run again | [Plain writes a second](results-of-0.6.0.md) on 32 cores, in one search each: Onetrip 190,000, Valkey 163,000 and etcd 19,000. |

## Size

| Target | | Figure |
|---|---|---|
| An overloaded leader takes 700 MiB | met | 653, from 1,092. It was not measured again. |
| Metrics explain nine tenths of the memory, and a restart is warm | **missed** | The remainder is 12 to 14% on a busy node, from 44 to 65. It is 19 to 31% on a quiet or overloaded one. [Five ways to shrink it](memory.md#what-does-not-shrink-the-allocators-slack) failed. A restart was not measured again. |
| A player takes 12 kB, and a cold read one read | met | 10.6 kB, from 22; 0.9 reads |
| A cold login takes two reads and 2 ms | met | 1.95 reads and 1.7 ms, on 40,000 players |
| Deleted data gives its space back, and is erased | met | 300 MB came back in 68 s. |
| One node carries 75,000 writes a second | **missed** | 51,000 in the last submission. With half its cores taken it held 40,000 on 0.8 GB, and 16,000 on 4.5 GB. A last minute on six shared cores completed 56,800 with no logins, and refused 21%. |
| 300 nodes | **missed** | A start and a change of the map take as long as with 25, but only in the simulator. |
| The trial | **missed** | 130 machines loaded two billion keys in 23 minutes, and carried 600,091 writes a second for 15. **They refused 0.29%,** from 47%. p50 was 52 to 120 ms over the floor, and p99 3.1 to 5.8 s. None of 1,106 million answers was wrong, a rebuild took 600 s, and `verify` passed. It needed [help by hand](full-size-trial.md#what-we-did-by-hand). No machines' time was left for another try. |

## Lost data, wrong answers and stops

| Target | | Figure |
|---|---|---|
| The known issues list no loss or wrong answer | **missed** | Behind a proxy, [messages can pass each other](bugs/O6400-messages-pass-each-other-behind-a-proxy.md#what-remains) after two faults. |
| Waiters, functions, locks, order, three copies, moves, required tokens and the other fixable dangers | met | |
| No promise of 0.5.0 is weakened | met | A light connection is served again beside costly ones. Shared untagged keys still take 1,560 ms for 164. |
| Changed tests are as strict | **missed** | Tests that failed on a starved machine were replaced, and a second reader found [several weaker](changed-tests-of-0.6.0.md#still-weaker). None can hide a wrong value. |
| The old reproducers are no worse | **missed** | [158 of 164 pass](reproducers.md#the-reproducers-of-040s-bugs-on-060), after one fix. Three fail as with 0.5.0, one fails more often, and two cannot set their case up. |

## Features and structure

| Target | | Figure |
|---|---|---|
| The proxy | landed | It adds 0.12 to 0.20 ms. Four libraries kept exact wallets through faults. |
| The feed's times, transactions and filter, and a ledger | met | |
| Streams | landed | BullMQ, RQ and Socket.IO ran by hand. BullMQ's `addBulk` of 1,000 jobs took 4.8 to 5.3 s from eu on crowded cores, and was earlier refused at times. |
| `compare.py` does 50,000 keys a second | **not shown** | 30,000 on eight cores that also ran five nodes, and of which others took 61%. It needs 49 µs of processor time a key. |
| Walks take at most five times as long as on a local Redis | met, but for `HSCAN` | Through redis-py from eu, in [one crowded run](proxy.md#the-last-measurements): `SCAN` 1.4 s against 1.0, `ZSCAN` 4.9 against 1.2, and `HSCAN` **5.6 against 0.55**. |
| The packages load a large collection as fast as their libraries | **missed** | 200,000 members took 50 s against 10 with a tag, and 22 against 7 without. |
| A week's leaderboard can be renamed | met | 200,000 members took 1.8 s. |
| Restores leave erased players out, and backups outlast S3's refusals | landed | These have tests, and no figure. |
| Regions with only gateways | met at light load | Sydney 207 ms and Mumbai 196, over floors of 200 and 190. Mumbai takes 222 on a busy cluster. |
| Moves of regions, even load and the Helm chart | met | A move refused none of 144,921 requests on reserved cores, and 376 on crowded ones. A spread of 2.02 fell to 0.08 in 140 s, with tiny shards. |
| The code for running beside 0.4.0 is gone, and the README has under 100 lines | met | |
| The manual has under 45,000 words | met | 44,990, with the changelog |
| The release is made, and upgrades from 0.5.0 | met | Its pins and data are frozen. [The upgrade](promises-of-0.6.0.md#the-release) and the way back had every reply right. |
| `./test` takes under 30 minutes | not shown | 30.3 and 31.9 minutes, with other checks beside its build. It was not timed alone. |
| A new reader deploys from the Debian package | met | [A model did](following-the-guide.md), without systemd, and met one wrong step and no fault of the programs. |
| The gateway is a simulated state machine, and `commands` is layered | **missed** | Neither was begun. About 110 imports would have to turn round in `commands`. |
