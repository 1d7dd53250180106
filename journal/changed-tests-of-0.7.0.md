# Verdicts on the tests that 0.7.0 changed

Five second readers compared each changed test with its earlier form, by reading. Their verdicts are model-labelled. They found no seed,
limit or workload that was changed to hide a failure. Tests that are not below were as strict or stricter.

| Test | What was weaker | Since |
|---|---|---|
| `percent_stored` | Space that was freed meanwhile helped the next measurement. | Repaired |
| `space_that_had_not_come_back_does_so_after_a_restart` | It lost the dead sets below a live one. | Repaired |
| Two stories in `sim/tests/untagged/stories.rs` | They ran only without the leaders' assistance. | Repaired |
| Every test of the lab | Each node's seed had become its number. | Repaired: it is random, and printed. |
| `reads_that_trail_each_other_get_past_a_refusal` | All its replies were nil, so a swap passed. | Repaired |
| `connections_own_order_outlives_its_socket` | It does not show that the order is restored before the repeat. | Open |
| The simulator's excuse for a silent waiter | It begins at 1.2 s in place of 1.4, and needs no real pass-over. A dismissal no longer excuses anybody. | Open |
| The older tests of `tests/loans.rs` | They send no release, and so take the path of unfinalized clusters. | Open |
| The tests that replace `a_full_line_keeps_its_oldest_waiters` | They did not assert that an older waiter gets back into a full line. | Changed, with no second reader |
| The tests that replace two of `references/mod.rs` | They do not check directly that `restore` gives back a whole entry whose contents are hidden. | Open |
| `a_block_of_a_batch_counts_the_receivers_of_its_messages` | A repeat's item is `UNKNOWN` where it was 0. | It follows the new answer. |

The repairs had no further reader, and neither had these later changes:

- `no_client_goes_by_an_order_that_has_been_changed` expects `TRYAGAIN` at a batch's first command on data, in place of at `BATCH`.
  It also asserts that nothing was written.
- `TestALaterSocketIsNotStaleAfterReadWrite` expects the `CLIENT` command that a new socket now sends.
- `a_scripts_message_does_not_depend_on_its_senders_connection` [observes that its script has run](intermittent-failures.md#a-script-that-had-not-begun).
- `three_nodes_in_one_region` waits for `status` before it reads it.

The rows that [the verdicts for 0.6.0](changed-tests-of-0.6.0.md) find weaker are still so, but for the count of allocated bytes.

## The work on overload and slow machines

Outside readers compared these with the tests that they replace, and ran none. No test of lost, doubled or reordered data in the server has become weaker. Several tests of speed and placement have.
"Another rule" means that the behaviour was changed on purpose, and that the test pins the new behaviour.

### Tests that existed before

| Test | Verdict | Why |
|---|---|---|
| driver: `full_memory_makes_commands_wait_unless…` | Another rule | Memory that stays full no longer ends the wait; only a wait for keys does. Both directions are asserted, and the part on readers is unchanged. |
| door: the helpers, `a_short_wait_begins_a_debt…`, `a_load_waits_through_a_debt…`, `input_has_waited…` | As strict | They follow new signatures and the debt of one shard, with the same numbers. |
| door: the helpers `wait_ms` and `queue_up` | Slightly weaker | `wait_ms` now forces a sweep, so these tests no longer see when sweeps are due. `queue_up` takes a gathering for a wait, which was one verdict before. |
| door: `waiters_are_called_in_order…`, `a_user_with_few_waiters…` | As strict | The same orders are asserted. Sixteen is now the mock's room. |
| door: `a_slow_shard_holds_up_only_a_few_connections…` | Another rule | Only heavy connections are now refused at once. It adds that a light one waits, and no longer bounds how many light ones do. |
| door: `the_odd_refusal_among_many_commands…` | As strict | The threshold is the same, and the passes are now the same shard's. |
| gateway: `a_writes_wait_counts_from_its_arrival…`, `a_load_that_is_several_times…` | Stricter, and as strict | They moved to `deadlines.rs`. Both old assertions of the first remain, beside new ones on reads and hang-ups. |
| pacing: `rounds_go_on_without_a_thread_that_is_stuck…` | Another rule | The first thread now writes the links, and an exact value is asserted. |
| protocol: `only_a_silence_that_outlasts_a_change_of_leader…` (deleted) | As strict | `a_silent_leader_is_down_however_few…` has the same 2.9 s and 3.1 s, the refusals and the recovery, for both sessions. A view now ends the silence in that test, and no longer an answer. |
| protocol: `writes_behind_slow_ones_are_answered…` | As strict | Only an argument was added. |
| protocol: `all_the_shards_of_a_silent_leaders_successor_hold_more…` (deleted) | **Weaker** | Buffers replaced that rule. Its successor checks only one silent shard's 2,200 places. No test shows that the successor's other shards hold more, or that this room falls back after a change of leader. |
| load.rs: `a_starved_leader_sheds_its_shards…` (now two tests) | Another rule | A starved leader now overflows and is not slow, and it recovers after about 10 s in place of 60. The case of a general overload moved to overflow.rs, with another outcome. |
| load.rs: `a_whole_region_that_falls_behind_is_slow` | **Weaker**, by another rule | The stops were doubled from 40 to 80 ms. This test says nothing of a whole region at 40 ms now. |
| load.rs: `a_full_node_among_noisy_peers…`, `short_stops_make_a_busy_node_slow…` | Another rule | Stops no longer make a node slow, and slow syncs get 6 s in place of 2. The reported lag is now asserted exactly. |
| overflow.rs: `a_node_overflows_only_if_its_lack_lasts…`, `a_hiccup_of_the_others…` | Another rule, and stricter | A general overload now overflows after 16 s, where it never did. The exact sample and the number of shards kept are asserted. |
| server: the four tests of a copy's pace | Higher limits on an easier model | The use must be 70% and 50% in place of 60% and 40%, with more cases and a bound on the queue. But the model starts at 4 MiB/s in place of 1, and now gives smoothed and least delays. |
| server: `start_empty` | As strict | No assertion changed. The shards are now leaked, so these tests no longer close a store, which sometimes aborted at exit. |
| sim: the move of `placement.rs` into a folder | As strict | Every test not named below is identical, apart from the helpers that it calls. |
| sim: `a_swamped_leader_makes_way…` | Stricter | It waits 4 s more for its set-up, and asserts that set-up. The bound of 3 s is unchanged. |
| sim: `a_slow_node_gives_no_shard_back…`, the helper `shedding_ms` | Weaker in time, by another rule | They allow 10 s in place of 6, since slow syncs now count after 5 s. |
| sim: `a_slow_node_hands_its_shards_over…` | Another rule | Slow syncs take 4 s more, and the return may take 33 s in place of 12. It adds that shards return one at a time. |
| sim: `an_overload_of_every_leader_moves_nothing`, `a_surge_beyond_every_leaders_capacity…` | **Weaker**, by another rule | Nothing moved for 30 s and 60 s. Now that holds for 15 s and 8 s, and the time after the surge is 6 s in place of 10. The later moves are pinned exactly. |
| sim: `a_sound_leader_that_cannot_keep_up…`, `a_starved_leader_goes_as_far_as_it_must…` | Another rule | The first must act sooner and moves one more shard. The second now allows any number of moves for 60 s, where it allowed none, if no shard moves twice. |
| sim: `a_leader_that_its_slow_partners_shards_overwhelm…` | Another rule | It kept 3 to 5 shards, and now keeps exactly 2, after 30 s in place of 20. Commit 63b4a832 changed the expected 1 to 2 and nothing else, so the number records what the code does. |
| sim: the scenario `leader_logs_nothing_after_its_handoff_entry` | As strict, with its new twin | It now runs at version 0.5. `old_leader_forwards_before…` runs the same faults at the present version. The late forwarding at a step-down is now pinned there only for 0.5. |
| lab: `hundreds_of_costly_pipelines_end…` | Stricter | The light connection may not be refused unless the machine stalls, and a second user is added. |
| lab: `pipelines_of_slow_scripts…`, `a_write_that_is_sent_again_while_the_proxy_is_frozen…` | As strict | Only helpers changed. |
| lab: `a_library_that_sends_until_it_gives_up…` | Stricter | It runs the old case and one more. |

### Tests that were added and then changed

| Test | Verdict | Why |
|---|---|---|
| `leaders_that_are_slow_in_turn…` (a31eab2b) | **Weaker** | Its hardest case was dropped, and another's limit went from 1 s to 2 s. One limit was tightened to 0.3 s. The kept buffer gains less, and the dropped case is now a test that is expected to fail. |
| `a_young_shortage_holds_two_seconds_more…` (a31eab2b) | Narrower | It now covers only a silent leader. |
| `a_surge_that_lasts_waits_in_the_sockets…` (85caeefd) | Not weaker on its face | The same bound is taken after 7.5 s in place of 8.5. |
| `a_write_that_a_stalled_library_sends_again…` (6291b232) | **Now expected to fail** | The fix was withdrawn, and known-issues.md says so. The case of an event loop that reads the reply first is now asserted to apply twice, as a pool's close. |
| `dozens_of_new_connections_that_pipeline_long_reads…` (96ccd445) | Deleted | The journal says that it passed without the fix. A unit test replaces it, so no test on real nodes covers O7915. The outside script had 0 of 12,000 reads refused afterwards. |
| The thresholds in overflow.rs's new test (2dd244d2) | As strict | They follow the change from 80% to 87%, and a case was added. |

### Messages and put-backs

| Test | Verdict | Why |
|---|---|---|
| `forked_worker_that_reconnects_silences_no_other` | **Weaker** | It no longer checks the order of two publishers, which hides [O7627](bugs/O7627-answered-message-is-passed-after-a-reconnect.md). |
| Four cases of messages in `cases.py` | Slightly weaker | Their last message comes from the same client, so they say nothing of the order between connections. |
| The tests that replace the scripts of O7360 and O7361 | **Weaker** | They search cells in memory, where the scripts searched disks and a backup, and they never run the real inquiry. |
| The harness of `crates/commands` | It cannot catch W8547 | It starts an expiry's timers itself. The simulator covers an expiry, and nothing covers a flush. |
