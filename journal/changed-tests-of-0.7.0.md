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

## The door

Their author wrote this section, and nobody else has checked it yet.

| Test | What changed |
|---|---|
| `hundreds_of_costly_pipelines_end_and…` | It is stricter. The light connection may no longer be refused unless the machine stalls, and nor may a second user's pipelines. How late an answer may come is asserted in [the door's model](a-fair-door.md#the-model). |
| The door's test of the order of calls | Sixteen is now the room that its shard has, and no constant of the door's. |
| `a_slow_shard_holds_up_only_a_few_connections…` | Those that are refused at once are now heavy, and a light one must still wait its turn. |
| `the_odd_refusal_among_many_commands…` | The commands that pass are now of the same shard, since a debt is one shard's. |
