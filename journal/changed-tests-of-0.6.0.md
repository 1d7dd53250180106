# Tests that changed with credits, the door and the new store

A test may be replaced only by one as strict. These verdicts cover every test, judge, model and
promise that was changed or removed from d72a2b9f to abf33280. They come from a reader who wrote none of the
changes, and who read the differences and ran nothing. Paths are under `crates/`.

## Weaker

| Check | What is no longer caught | The smallest repair |
|---|---|---|
| The 23 tests of `driver/src/admission/tests.rs`, which went with their code | The tests of credits, rooms and the door cover floods, even shares, hogs, loads and a hiccup of 40 ms. None joins the three parts. So nothing shows that a stall of seconds, a new leader that starts slowly or a longer route costs no refusal, that refusals end after a sick leader is replaced, or that old repeats are not starved. A leader's death at 70% load has since [caused refusals](credits.md#results) where 0.5.0 had none. Nor does any test have a light connection beside hundreds of heavy ones of its user, which is now refused. | Add a stall of 2.5 s at 70% load and a longer route to `protocol/src/credits/tests.rs`. Add a cluster test that kills a leader under a light load from players, and allows no refusal for load. |
| The targets of `experiment overload` | `small-surge` may have bad seconds for any time, where the limit was 3 s. `local-surge` and `lapse` need no longer keep 95% of home reads local. Runs are watched for 16 s, where it was 27. Three targets are new. | In `verdicts.rs`, delete the arm for `SmallSurge`, and make `AtLeast(95.0)` unconditional. Set `WATCHED_S` to 27. |
| `pipelines_of_slow_scripts_are_answered_by_their_deadline`, for the program of H3425 | Replies that are 1 to 5 s late pass, and the bug's were 2 to 7 s late. It sends one pipeline a connection, where there were three. | Allow `TIMEOUT` and one second. |
| `dozens_of_pipelines_of_reads_on_one_tag_are_not_refused_far_from_the_leader`, for the program of H3540 | The program read a key with no tag, through all five nodes. The test reads `{a}` through one. | Loop over the nodes, and over `a` and `{a}`. |
| `a_pipeline_of_long_reads_on_one_tag_is_not_refused`, for the program of H3342 | It has 1,500 reads in three regions, where there were 3,000 in five. It adds a tagged key. | Use the program's numbers. |
| `a_batch_is_refused_whole_and_each_of_its_refusals_says_when_to_return` | It is new, but its load was cut to about a tenth after it failed, and it checks 20 refusals in place of 200. Its author found that the old load outran the limit of 30 s on unread input. | Keep the gentle load, and go on to 200 refusals. |
| `endless_input_on_many_connections_leaves_short_passes_and_starves_none` | Its bound is four times as high. An allowance that stays at its most although passes are quick would pass. | Time the passes, and bound each by `2 * commands_in(longest / 2)`, clamped as the code does. |
| `credit_does_not_delay_a_large_drop_of_the_bound` | The cache has 15 sweeps to shrink in, where it had 7. | Restore `1000 / MAX_SWEPT`, and change the cache if that fails. |
| The values of `storage/tests/faults/model.rs` | One in 16 goes to a blob file, where over half did. So far fewer power cuts and damages meet one. | Make every second value large. |
| "No overdue write overwrites a later one", in `model/src/freezes.rs` | The timeout grew by a tick and the deadline did not, so a write may be a tick late. The property that no request runs by an earlier time is still exact. Early reads and two breaks are new. | For `RanAt`, compare with `given_up - MARGIN`. |

## As strict, or stricter

| Check | Verdict | Why |
|---|---|---|
| The simulator's judge of waiters | Stricter | It no longer excuses a write that was held for 3 s. |
| Its callers and ushers | As strict | The waits of 250 and 100 ms are the real node's. Every node has an usher for every key, which is kinder than reality, but a unit test and a cluster test cover the call for one. |
| `Outage::misplaced` | As strict | It skips witnesses only if no one region is at an end of every cut, and no outage of the old kind is so. |
| The simulator's ending | Stricter | It adds outages with links cut anywhere. They replace the program of H2003, with a cluster test. |
| The pinned seed about a frozen leader, now `a_majority_that_is_frozen_together_can_run_an_overdue_write` | As strict | Both show a limit and guard no promise, and the story has a control. The same limit with a partner that has restarted now has no example. |
| `model/src/waiters.rs` | Stricter | It has a new property and five new breaks. A nil may now rest on an empty instant that the pop did not see itself, which the judge tracks apart from the rule. |
| `commands/tests/turns.rs` | Stricter | Pushes must go on sooner, and a write must still be held after a minute, where it went ahead after 3 s. |
| The program of W6000, now a test in `lab/tests/cluster/held_writes.rs` | Stricter | It also checks each waiter's element, and a deletion across shards. |
| `the_excess_is_refused_in_its_place_among_the_replies_and_changes_nothing` | As strict | Its scripts are 40 times slower, since quick ones now wait. It asserts the same, and that a refusal says when to return. |
| The two tests of compression | Stricter | They keep each case, and add the new mode. |
| `storage/tests/disk/damage.rs`, and the tests of small blob files and of garbage | As strict | Their values grew, so that they still reach blob files. |
| The cache's other tests, and the standby's | As strict | They let time pass, since a second use now counts only after a while. |
| `caches_take_what_is_unused_and_give_back_what_others_keep` | As strict | Its old case is now under the caches' floor, which has a test of its own. |
| The tests of a node's bounds, of stuck workers and of moving workers | Stricter | They keep their assertions, and add nodes with two shards and busy nodes. |
| The tests of the pacer, the tempo, the crew and the reactor | As strict | Each rule that is left has its test. |
| Those of packing jobs, suspects, shedding, glances, the sweep within the reserve and the allocator's option number | Nothing is lost | Their code is gone. |
| The two tests of `driver/src/rooms.rs` that changed after they were written | As strict | They follow a rule that was deleted, and one that moved to the sessions. |
| PROMISES.md and docs/checks.md | Stricter | Erasure and links that are down at several regions are new. No promise was cut. |
