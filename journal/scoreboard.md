# Scoreboard for 0.7.0

After the first of four submissions. The work that CI had refused is in it. Each id has a file in [bugs/](bugs). The figures for speed
are still [those of 0.6.0](scoreboard-of-0.6.0.md), since no benchmark or trial was run.

## The bugs that outside tests found in 0.6.0

| Group | Scripts | Pass | Fixed | Open |
|---|---|---|---|---|
| The suite | 1 | 1 | O7902 | |
| Lost data, leaks and storage | 20 | 18 | D7350 (two), D7351, D7900, S7351 to S7353, C7354, H7353, H7359, O7354 to O7358 | O7360, O7361 |
| Pipelines of untagged keys | 12 | 12 | O7400 to O7409 | |
| Pops, scripts and functions | 19 | 18 | D1225, W8530 to W8533, H8534 to H8538, W7901, W1112, W8100, D8101, H8102, H8103 | H8110, O8104 |
| Packages and operators | 20 | 19 | W7601, W7602, W7604, O6400, W7611, W7612, W7615, H7613, H7614 | H7617 |
| Links and memory | 9 | 9 | H7750 to H7754, O7755 to O7758 | |
| The door and the queues | 8 | 1 | None. `one_hot_tag_starves_other_users_repeats` passed without a fix. | H7910 to H7912, O7913 to O7916 |

The store's bug that failed an earlier rehearsal is taken to be D7352, by inference. Release 0.6.0 has it.

## New bugs

Three outside tests of the refused work showed 40 faults, and five tests of the fixes showed 30. Several have one cause.

| Kind | Fixed | Open |
|---|---|---|
| Lost or doubled data | D7903, D7905, D7908, D7909, D7921, D8545, W7606, most of O7620 | O7610, D8540, the rest of O7620, W8546 |
| Secrets | S7906 | |
| Wrong answers | W7607, W7609, W7616, W7904, O7410 | W7922 |
| Stops and waits | H2600, H7608, H7907, H7924, H8105, H8108, O7411, O8106, O8107, O8109 | H7917, H7919, H7923, H7925, O7918, O7920 |

O7920 comes from the fix of O8107, and H7923 partly from those of the pipelines. One fault is only noted here: `XPENDING` with `IDLE` can run
out of steps at 50,000 pending entries.

## Checks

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

## What else is not done

- The door has not been changed, so the cause of the costly pipelines' failure in CI remains. That test was replaced in the refused work.
- [Some changed tests](changed-tests-of-0.7.0.md) are weaker than before.
- [Eight places](arrivals.md) still have a count or a delay in place of a proof.
- The older dangers at the top of [the known issues](../docs/known-issues.md#lost-data-and-wrong-answers) are listed again, but not fixed, and most
  have no test. Long pipelines on shared untagged keys are still ten times slower than with 0.5.0.
- With half of the links down, the lead [can go to and fro](bugs/H2600-half-of-the-links-are-down.md#a-voter-without-a-quorum-campaigned-first). The new order of campaigning has no deliberate break.
- The rules of D8545 have no scenario or deliberate break, and the simulator does not judge which waiter gets which element.
- The last fixes had no outside tester, and some tests were not seen to fail first. The fix for a repeat's 2 s for each `PUBLISH` has no test of its own.
- A node now deletes quarantined data if it has no room to catch up, which 0.6.0 promised not to do. No outside test has run that.
- The [costs in the changelog](../CHANGELOG.md#costs) that have no figure have not been measured.
