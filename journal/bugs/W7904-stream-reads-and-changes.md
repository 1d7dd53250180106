# W7904: nine wrong answers of streams

**Who found them.** Outside tests of the core and of the operator's tools. No release has streams. Each fix had its reproducer fail before it and
pass after it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The repeat of a blocking `XREAD` with `$` and an id got another reply, and skipped an entry. | A first try that found something looked at neither the token nor the note of ids. | A read that may be repeated first settles what `$` stands for. That costs it one more round trip. | `a_repeat_of_a_read_with_a_dollar_and_an_id_gets_its_first_reply` |
| A cache never heard that the reply of `XREAD BLOCK` was outdated. | Such a read was not tracked. | It is invalidated behind its reply. Tracking it from its start would not do, since the entry that ends the wait ends that too. | `a_read_that_may_wait_for_a_stream_is_invalidated_too` |
| `feed --backup` gave a trade's `xadd` twice. | It printed the keys as a restore settles them, and the feed then gave the release. | It prints them as they were at the backup's place in the log. | `the_feed_from_a_backup_has_each_entry_of_a_trade_once` |
| The second blocking read of a batch answered nil without waiting. | Its wait counted from the batch's first send. | Behind another wait, it counts from when its connection first began it. | `the_second_read_of_a_batch_has_its_own_wait` |
| A read-only user's repeat took `$` anew after a failover, and missed an entry. | Only writers stored what it stood for. | All users do. A reader's note has a token apart from any writer's. | `a_read_only_users_repeat_has_the_entries_that_came_since_its_first_send` |
| The repeat of `ONCE t PX ms XREAD BLOCK ... $` got an error after `once_ttl_s`. | The note of ids ignored the token's own life. | It has the greater life, and a batch that waits for over an hour renews it. | `what_a_dollar_stood_for_is_kept_for_as_long_as_its_token` |
| `XAUTOCLAIM` took an entry that had just been delivered, if that delivery had been 1.7 s on its way. | It counted as delivered at the time in its request. | Idleness counts as a time to live does, so at most 250 ms are lost. | `an_entry_is_not_idle_for_the_time_that_its_delivery_was_on_its_way` |
| The feed deleted a consumer of a group that one block had made anew. | The old group's deletions name the group, and were sorted last. | They are dropped, since `xdelgroup` implies them. | `the_feed_deletes_no_consumer_of_a_group_that_one_block_makes_anew` |
| A consumer that had fallen behind got `ERR` at every try. | A reply was bounded by entries and bytes, but not by steps, nor by what may travel between shards. | The commands stop before the limit of steps, and several streams share 1 MiB. | `a_backlog_of_wide_entries_is_handed_out_in_parts_that_fit_the_steps` and `backlogs_in_other_shards_are_handed_out_in_parts_that_can_travel` |

The shares at first took the place of the bound on the whole reply, so 200 streams with one large entry each failed for good. The next outside
test found that, and `many_streams_with_a_large_entry_each_are_handed_out_in_parts` has the case.
