# Scoreboard for 0.7.0

After the second of four submissions. The work that CI had refused landed with the first. Each id has a file in [bugs/](bugs).

## Speed at the limits

[One machine](results-of-0.7.0.md) and [forty](forty-machines-at-0.7.0.md) have pages of their own. Slashes separate alternate runs.

| Target | | Figure |
|---|---|---|
| The table of where the time goes | met on forty machines | It was not made at the full size. |
| Beside slow machines, p99 is within 50 ms of a calm run's | **missed** | p99 was 157/150/176 ms over the floor, from 454/274/372. **The calm run got worse:** 96/87/131, from 61/54/61. |
| No shard moves in a calm cluster, or twice for one change | **missed** | About twenty move in each calm run (H7864). The second half was not measured. |
| A death at 70% refuses nothing, and no write takes over 1.5 s | half met | Nothing was refused. The slowest write took 2.8/3.7/4.3 s, from 3.0/3.1/3.5. |
| At 85%, no second is bad later than 12 s after the return | **missed** in one run | 4/9/13 s, from 10/4/8 |
| A threefold surge completes 90%, and is over 3 s later | **missed, and worse** | 69/70/66%, from 86/92/74. It was over after 16/12/10 s, from 13/13/20. |
| A rebuild reaches half of the link and the disk | half met | 51 to 59% of a link with jitter, from 33 to 41, on crowded cores. Processor time keeps it under half of a disk. |
| Forty machines: p99 within 25 ms of the limit | **missed** | 2.1 to 6.7 s, from 1.6 to 21.9. Refusals were 0 to 47,000, from 3 to 1.1 million. |
| Forty machines: twice the peak with none refused | **missed** | 949,000 writes a second, and 15% refused |
| The full size | **not run** | Forty machines showed no clear gain in p99. |
| Nothing is slower than in 0.5.0 | **missed** | In two quiet pairs the reference run took 182/179 µs against 178/166, and the uneven one 300/295 against 260/257. The large values' tail is traced to leaders that gather (H7862), and not fixed. |

## The bugs that outside tests found in 0.6.0

| Group | Scripts | Pass | Fixed | Open |
|---|---|---|---|---|
| The suite | 1 | 1 | O7902 | |
| Lost data, leaks and storage | 20 | 20 | D7350 (two), D7351, D7900, S7351 to S7353, C7354, H7353, H7359, O7354 to O7358, O7360, O7361 | |
| Pipelines of untagged keys | 12 | 12 | O7400 to O7409 | |
| Pops, scripts and functions | 19 | 18 | D1225, W8530 to W8533, H8534 to H8538, W7901, W1112, W8100, D8101, H8102, H8103, O8104 | H8110 |
| Packages and operators | 20 | 20 | W7601, W7602, W7604, O6400, W7611, W7612, W7615, H7613, H7614, H7617 | |
| Links and memory | 9 | 9 | H7750 to H7754, O7755 to O7758 | |
| The door and the queues | 8 | 8 | H7910 to H7912, O7913 to O7916, O7930 | |

The store's bug that failed an earlier rehearsal is taken to be D7352, by inference. Release 0.6.0 has it. Of the older bugs, O3563 is fixed, and so are parts of O3906 and O3907.

## Newer bugs

| Kind | Fixed in the first submission | Fixed in the second | Open |
|---|---|---|---|
| Lost or doubled data | D7903, D7905, D7908, D7909, D7921, D8545, W7606 | D8540, O7620, half of D8549, O7610 for a frozen proxy | The rest of O7610 and of D8549, W8546 |
| Secrets | S7906 | | |
| Wrong answers | W7607, W7609, W7616, W7904, O7410 | W8547, W7922 within a block's limits | The rest of W7922, O7627 |
| Stops and waits | H2600, H7608, H7907, H7924, H8105, H8108, O7411, O8106, O8107, O8109 | H7801, O7802, H7860, H7861, H7925, H8600, part of H8601, O7626, O7920 | H7862 to H7864, H7917, H7919, H7923, O7918, O8548, the rest of H8601 |

Our own changes caused O7627, and probably H7864. They caused or exposed H7863. Outside tests of the fixes found three more that we had caused and have mended: a lost element
(D8549), a pool's refused writes (O7610), and half-closed writes that were refused in a short fault.

## Checks of the second submission

| Check | Result |
|---|---|
| The first rehearsal | It began at minute 60, and was stopped in its build, since the machine was too crowded. |
| The second, of 5ffb62e7 | It passed, in 2,593 s beside other checks. Since then only documents have changed, and one deterministic test that is expected to fail was added. |
| The promise checker | It passed with seed 8022317, on that linked build: 831,924 requests and 116 faults. |
| The scripts of the door, of erasure's two leaks and of O8104 | All eleven passed on that build. |
| The other scripts of the first table | They were not run again. H7617's passed for its fixer. |
| Soaks | Six new tests of processes, and the stricter one of costly pipelines, passed 60 rounds each. Five more passed 40. None had 150. One round of all 2,185 tests passed too. |
| Outside tests of the fixes | Three ran for 10 to 20 minutes each, and not 30. The one of put-backs stopped at its first loss, so flushes, backups and upgrades with deposits are untried. |

## What else is not done

- [Some changed tests](changed-tests-of-0.7.0.md) are weaker than before, above all those that no overload moves a leader.
- The door's model leaves out batches, bursts and a leader's death. Two of its rules still go by timing, and its waits do not grow with a timeout of over 10 s.
- K21 is narrowed and open. K29, K54 and K59 were not fixed.
- A backup leaves out an element that waits for a value of another type to go.
- [Eight places](arrivals.md) still have a count or a delay in place of a proof.
- The older dangers at the top of [the known issues](../docs/known-issues.md#lost-data-and-wrong-answers) are listed, but not fixed, and most
  have no test. Long pipelines on shared untagged keys are still ten times slower than with 0.5.0.
- With half of the links down, the lead [can go to and fro](bugs/H2600-half-of-the-links-are-down.md#a-voter-without-a-quorum-campaigned-first). The new order of campaigning has no deliberate break.
- The simulator does not judge which waiter gets which element.
- Some tests were not seen to fail first, and several changes of speed have no figure of their own.
- A node deletes quarantined data if it has no room to catch up, which 0.6.0 promised not to do. No outside test has run that.
- The [costs in the changelog](../CHANGELOG.md#costs) that have no figure have not been measured. The build's profile is stale, and the release is not made.

## Checks of the first submission

| Check | Result |
|---|---|
| The first rehearsal | It began at minute 78, and was stopped before the tests of clusters. It **failed** on two long lines, and on seed 244 of the flushes (H2600). |
| The second | It was stopped, since it had that seed too. A run of the tests beside it **failed** `a_node_that_can_start_no_thread_leaves_its_data_alone`, since the runtime's new thread failed before the log's. |
| The third | It **failed** [one test](intermittent-failures.md#a-script-that-had-not-begun), whose premise was wrong, and passed all else. |
| The fourth, of 9dc0cf0a | It passed, in 2,043 s. |
| The promise checker | It passed with seed 7011003, on the linked build of the final code: 769,094 requests and 117 faults. |
| The scripts of the first table, on that build | 68 of the 72 in its first five rows passed, and O7360, O7361, O8104 and H7617 showed. H8110 did not show, but has no fix. Seven of the nine on links and memory passed, and a time limit cut off the other two, which had passed for their fixer. Those of the door were not run again. |
| Earlier releases | The data of each opens whole, and 0.6.0 is refused beside this build. |
| Soaks | 42 new tests of processes ran 12 or 16 times each beside a build, with no failure. None had the 150 runs that are asked for, and there was no soak of all tests. |
