# Bugs found by the checks

One line each: what went wrong, what found it, and its regression test.

- A voter that was being replaced could be elected with the end of its replacement uncommitted;
  committing it left a leader that Raft would not let log, and the node panicked. It now steps down.
  Found by review. `crates/sim/scenarios/replaced_voter_that_is_elected_steps_down.txt`
- Recovery took the leader's own record of an older term for the body, but that record goes when the
  inherited barrier commits, which could happen halfway through a replay of more than 256 writes and
  panic. Found by review; the test shows the fetch, not the panic.
  `crates/sim/scenarios/recovery_fetches_a_body_it_holds_from_an_older_term.txt`
- A request sent after a key's time to live, while the shard had no leader, saw the dead value: it
  reached only witnesses, and replay never expired anything. Replay now expires what is overdue by
  the request's own clock, and the leader denies the fast path where that clock and its own
  disagree. Found by `onetrip-lab check`.
  `crates/sim/scenarios/replay_does_not_revive_an_expired_key.txt` and `key_overdue_by_the_clients_clock_alone_is_not_fast.txt`
- On an idle shard, a learner that had the whole log stayed in Raft's probing state, so it was never
  made a voter and a wiped node did not become whole until the next write. Found by wiping the
  leader of an idle lab cluster (2 runs in 6).
  `crates/sim/scenarios/learner_of_an_idle_shard_is_let_in.txt`
- `onetrip node replace` could fail at its last step, because leaders were moving to the new node
  and a shard between leaders counted as still needing the old one. It now waits that out. Found by
  `onetrip-lab check`. `a_dead_leader_is_replaced_under_load` sets up the race, but can't force it.
- Every snapshot install panicked: raft 0.7 refuses to be told that an index is applied before it is
  synced. Found by the simulator's first run.
  `crates/sim/scenarios/snapshot_frees_witness_records.txt`
- A move never finished if the shard's leader was on the node being drained, since a newcomer sent
  its join request only to the nodes in the map. Such a leader now invites them. Found by the
  simulator. `crates/sim/scenarios/leader_on_a_drained_node_lets_its_replacement_in.txt`
- **A one-node cluster could lose an acknowledged write.** A lone voter wins its election before the
  term is on disk, so after a power loss it led the same term again, and a client took the commit of
  another entry for that of its own. It now leads only once the term is synced. Found by the
  simulator (6 schedules in 20,000).
  `crates/sim/scenarios/lone_voter_leads_only_once_its_term_is_on_disk.txt`
- Of two pipelined reads, the first could see more than the second: closing the session let the
  second run without the first one's logged copy, and the first one's retry still counted. Found by
  the simulator (2 in 3,000).
  `crates/sim/scenarios/read_does_not_answer_from_behind_a_closed_session.txt`
- With a tail smaller than an apply batch, committed entries filled it while they waited for a lazy
  apply batch, and an idle shard refused writes for seconds. Found by the simulator.
  `crates/sim/scenarios/lazy_applying_does_not_fill_the_tail.txt`
- Two regions that were equally good for a leader could hand it back and forth for ever, since each
  node's distances differ by noise and placement weighs them twentyfold. The incumbent now gets the
  benefit of the doubt. Found by the simulator (1 schedule in 60,000).
  `geography::tests::noise_does_not_move_a_leader`
- A leader with no room for an orphan told its client so, and that client, with nothing under way,
  refused all requests for a second each time. Found by the simulator.
  `admission::tests::a_full_log_holds_back_only_a_client_that_is_waiting_for_it`
- A dead gateway's locks lasted 7.5 s with a majority up, because the lock resolver moves with the
  leader and each new one started its 2.2 s afresh: once at the failover, and again when the leader
  moved back. An attempt is now dated from the lock resolver's previous ledger scan, with 0.7 s of
  grace. Found by `onetrip-lab check`. `a_dead_gateways_lock_does_not_outlast_a_series_of_leaders`
- A client whose clock was further behind than the session's time to live was refused anew each time
  the shard's horizon moved, with UNKNOWN. The leader now names a horizon with room to spare, and
  the client lets it run on with its ticks. Found by the simulator.
  `crates/sim/scenarios/client_with_a_slow_clock_is_not_refused_for_ever.txt`
- A client that lied about which of its writes had completed could leave a witness record that no
  entry would ever free, which kept its keys off the fast path. Found by the simulator's hostile
  client (5 schedules in 5,000). `crates/sim/tests/lying_client.rs`
- A script that made many long, similar strings ran for minutes within its limits, because they
  collide in Lua's string table. Found by a slow test.
  `a_runaway_script_is_stopped_and_changes_nothing`
- A command pipelined behind a transaction could overtake the one before it, if that one left the
  coordinator as a plain command after both had started. Found by the simulator.
  `nothing_overtakes_a_command_that_left_the_queue_as_a_plain_one`
- In a batch of transactions, one could read a value that an earlier one had set with a time already
  past. Found by the simulator. `a_batch_does_not_show_a_value_that_is_past_its_time`
- A leader full of writes that waited for an abandoned lock made clients refuse their own lock
  resolver, so the lock stayed for ever. Found by the simulator (5 in 6,000).
  `a_full_leader_does_not_stop_the_lock_resolver`
- A move that was called off and ordered again within an election timeout could hang: the newcomer
  ignored the invitation of a leader that it had heard of before. Found by the simulator (2
  schedules in 150,000). `crates/sim/scenarios/newcomer_that_was_turned_away_is_let_in_later.txt`
- A backlog at a full leader drained by one tail every 1.4 s, with the log idle in between, because
  clients backed off as if their requests were lost. Found by the simulator.
  `crates/sim/scenarios/backlog_drains_as_fast_as_the_log.txt`
- A pipeline of 600 GETs of a 1 MB value kept its shard's log full, and every client's requests
  refused, and nothing bounded the replies that one turn could produce. Found by, and tested in,
  `crates/lab/tests/clients/gateway.rs` (`a_bad_client_is_cut_off_and_others_carry_on`); the long
  batch in `crates/transport/tests/links/delivery.rs`.
- `SELECT` of a number beyond 32 bits gave another error than Redis does. Found by, and tested in,
  `crates/lab/tests/clients/differential.rs`.
- Two keys of one request with the same 32-bit hash shared one place in the witness's index, so a
  later write to one could uncover the other. Such places are now pinned to their record. Found by
  review. `writing_one_key_again_does_not_uncover_another_with_its_hash`
- A handoff to a distant follower could time out while the order to stand was on its way. The
  leader logged again, the successor lost, the leader was re-elected and tried again, for ever. The
  timeout now starts afresh when the order is sent. Found by the simulator (1 schedule in 100,000).
  Handoffs have since lost their election altogether.
  `crates/sim/scenarios/late_handoff_needs_no_election.txt`
- 300 pipelined endless scripts took their shard, and the others on its thread, out of service: each
  was stopped in time, but they ran back to back, and each new leader replayed them. Found by
  review. `runaway_scripts_fail_nobody_else_and_unseat_no_leader`
- A third of 100 pipelined GETs of a 1 MB value got `TRYAGAIN` from an idle cluster, because the
  leader dropped reads beyond 32 MB a turn. They now wait. Found by review.
  `a_pipeline_of_long_reads_is_answered_in_full`
- A follower that needed a snapshot under heavy load could need one after another, because the
  leader dropped the entries logged during each transfer. It now keeps eight times as much log for
  such a follower. Found on real machines during a bulk preload.
  `crates/sim/scenarios/log_is_kept_while_a_snapshot_is_on_its_way.txt`
- While the region in `leader_regions` was down, a badly placed leader never moved. Found by
  `onetrip-lab experiment leader-backlog`. `distance_still_counts_while_the_pinned_region_is_down`
- A backup could have sealed its cut although another leader had answered clients meanwhile, if a
  term was passed on and came back within the cut. Found by reading, before any check met it.
  `a_cut_is_not_sealed_if_its_leaders_term_went_away_and_came_back`
- Keys or strings made to collide in Lua's tables held a shard's thread for over a second, through a
  script's own loop, its arguments, JSON or source. Found by review.
  `crates/commands/tests/collisions.rs`
- Histograms on `/metrics` had no `+Inf` bucket, so Prometheus gave no quantiles, and two alerts
  could never fire. Found by comparing the inputs of the rules' test with a real node.
  `every_metric_that_alerts_and_the_guide_name_exists`
- A starting node turned TLS clients away in plain text, and one that waited to be added never
  answered on its HTTP port. Found by following the guide.
  `a_cluster_made_by_init_lets_in_only_its_own`
- A read waited behind the logged copies of another connection's long reads of its key, for up to
  its whole 10 s. Found by `a_bad_client_is_cut_off_and_others_carry_on`.
  `crates/sim/scenarios/read_passes_another_connections_logged_read.txt`
- A restored key could read as absent, and a write to it be undone, if its leader died just as the
  restore ended. A restore's writes do not name the keys that they fill, so a new leader that serves
  during replay let requests pass them. A restore now ends only once its writes are committed. Found
  by review. `crates/sim/tests/restore.rs`
- A read of old log entries that stalled while their file was purged and shredded would have come
  back short, on which raft-engine panics. It now fails, and the entries are looked up again. Found
  by review; the race itself was never seen.
  `a_read_of_a_file_that_was_shredded_meanwhile_fails_instead_of_being_short`
- A new leader ran its whole queue of waiting requests in one turn of its thread, with no heartbeats
  meanwhile. Found by reading; see [failover.md](failover.md). There is no test, since the simulator
  charges nothing for computing; `onetrip-lab experiment leader-twice` measures it.
- A full link dropped a gateway's short answers along with its long ones. Found by reading, in
  search of why `a_bad_client_is_cut_off_and_others_carry_on` failed one run in six; that had
  another cause too, above. `a_short_answer_gets_through_among_long_ones_that_are_dropped`
- A client with a slow clock could still be refused several times running, with UNKNOWN: the horizon
  that it was told could be long out of date, and then leap past its new session. It is now told the
  leader's time at the least. Found by the simulator (1 restless schedule in 150,000).
  `crates/sim/scenarios/slow_clock_is_refused_once_though_the_horizon_leaps.txt`
- Under overload, thousands of Redis connections starved the links on their threads: heartbeats were
  lost, and leaders with them. Found by `experiment overload`. Test
  `endless_input_on_many_connections_leaves_short_passes_and_starves_none`
- A shard could be left with no leader for good after losing one disk. Its leader had ended a
  replacement, and told the replaced voter to delete itself (or called the shard settled), before
  any follower had saved that the end was committed; they still needed that voter to elect another.
  Both now wait for an entry logged afterwards. It came in when replacements stopped pausing, and
  was found by the simulator, in 5 schedules of a million.
  `crates/sim/scenarios/replaced_voter_stays_until_a_majority_knows.txt`
- A shard could refuse writes for good: its room for waiting requests was full of writes that
  followed a long script, which itself had to wait there for its turn. Such a wait now always has
  one place. Found by the simulator, in 5 schedules of a million, once its workload had long
  scripts. `crates/sim/scenarios/long_script_finds_room_among_its_followers.txt`
- A bootstrap node with an empty disk never rejoined if no other bootstrap node that knew the
  cluster was left: it had no address at which to answer the members that dialled it. Found by
  `onetrip-lab check --seed 7108` ([fault-check.md](fault-check.md)), and fixed as
  [old-disks.md](old-disks.md#outliving-the-bootstrap-nodes) tells.
  `emptied_nodes_are_found_when_all_that_their_configs_name_are_gone`, `crates/sim/scenarios/emptied_bootstrap_node_is_found_by_later_nodes.txt`
- The same befell an emptied node that had been added, and one that came back with a map of nodes
  that had all been replaced. And bootstrap nodes that were all empty, the removed ones included,
  created a second cluster beside the live one. Found by reading, after the last.
  `crates/protocol/src/node/tests/contacts.rs`
- Wrong answers: empty bootstrap nodes created a second cluster, and answered from it, if no member
  reached them within a second; a lone bootstrap node did not even wait. Found by an independent
  check with real processes, and fixed as [old-disks.md](old-disks.md#no-second-cluster) tells.
  `a_lone_bootstrap_node_that_was_drained_and_emptied_starts_no_second_cluster`, `emptied_bootstrap_nodes_start_no_second_cluster_while_the_members_are_paused`, `emptied_bootstrap_nodes_wait_for_their_cluster_however_long_it_is_silent`
- Bootstrap nodes with a changed bootstrap config that had once heard a node of the old cluster
  created nothing until they were restarted. Found by the same check.
  `bootstrap_nodes_with_a_new_config_start_once_the_old_cluster_has_gone`
- Writes could wait over 5 s in a calm cluster: a leader read a lagging follower's entries on its
  shard's thread, was deposed for its silence, and stalled its successor in turn. Found by
  `onetrip-lab check --seed 8202 --nodes-per-region 2 --tls`, and fixed as
  [disk-stalls.md](disk-stalls.md#a-cheaper-fsync-and-what-it-cost) tells.
  `entries_for_a_follower_are_fetched_while_the_replica_carries_on`
- A healthy node could have set its disk aside as damaged: a fetch that a compaction overtook gave
  the log's writer only 200 ms to say so. Found by review, and never seen.
  `no_entry_goes_while_the_record_still_claims_it`,
  `damage_that_a_fetch_for_a_follower_meets_is_reported`
- After a restart, a leader could read the disk on its shard's thread once for each index that Raft
  probed, and be deposed for its silence. Found by review, and never seen.
  `a_reopened_log_knows_every_term_without_reading_the_disk`
- A power cut in a large commit could have made a healthy node set its disk aside as damaged. The
  commit was several batches with one sync, and raft-engine looks for a torn write only in the last.
  Each is now synced before the next. Found by review, and never seen.
  `a_power_cut_in_a_large_commit_is_no_damage_and_loses_nothing_confirmed`
- A calm shard could go without a serving leader again and again. The leader named a transferee
  whose next entries it had compacted, so the handoff entry arrived inside a snapshot, unseen; it
  was then re-elected, and did the same. Now a transferee must be within the log, and nothing is
  compacted while it is awaited. A transferee that is merely too slow still costs an election. Found
  by seed 4100975412, which retains no log. `transferee_that_needs_a_snapshot_is_not_named`,
  `log_is_kept_for_the_transferee`
- Leaders could hand a shard back and forth for ever, serving meanwhile, because their nodes
  disagreed on a distance by far more than noise. A node counted only its fresh samples, while its
  peers counted the figure that it kept telling them. With clocks 20% off, a round trip can come out
  negative and be dropped, so a short old figure stayed with everyone but its author. A node now
  counts its own report too. Found by the simulator (seed 4100313110, 1 schedule in a million).
  `a_node_believes_the_distances_that_it_tells_its_peers`
- The same cause kept two regions 4 ms apart trading a shard, so that no leader was ever content
  (seed 4100537024). The same fix and test. **Still so:** nodes can disagree until an old least
  figure has expired everywhere, which takes up to 40 s, and a leader may move to and fro until
  then. In these two seeds the last handoff now comes 12 and 17 s after the faults end.
- Trades on three wallets could all stand still until a lock resolver aborted one, some 3 s later. A
  pipelined trade kept its locks for as long as its decision was refused as out of turn, while the
  one that it followed was blocked by an older trade that wanted those locks. It now lets go at the
  second refusal. Found by `onetrip-lab check --seed 11505 --set link_rest_us=2000`, and traced in
  the simulator; see [transactions.md](transactions.md#a-circle-through-a-pipeline).
  `a_pipelined_trade_gives_up_its_locks_when_the_one_before_it_stays_blocked`
- With no circle, a trade could still queue for over 6 s when four regions did nothing but fight
  over three wallets. Since the leaders see trades through themselves, the slowest of 40,177 took
  2.1 s; with ten such clients it is 4.6 s ([trades.md](trades.md)).
  `no_trade_waits_over_three_seconds_when_every_request_contends`
- **Now possible only while `onetrip bootstrap` runs, which then fails**
  ([vouching-and-bootstrap.md](vouching-and-bootstrap.md)): a bootstrap node's word that it knows of
  no cluster never expires. A contrived order of wipes and cuts over all five bootstrap nodes could
  leave two of them in a new cluster with no majority. It would answer nothing.
- A shard could be left with no leader for good after losing two disks. The only one to know that a
  replacement had ended was the replaced voter. Its log was the longest, so it refused every
  candidate, and they ignored what it said was committed, since its term was old. They now heed it.
  Found by the simulator (seed 4100755024).
  `crates/sim/scenarios/replaced_voter_of_an_old_term_tells_that_it_was_replaced.txt`
- With small batches and a narrow window, a backlog drained at one or two writes a round trip, in
  the log and in replay alike, so a shard could take over a minute to settle. No server has such
  settings. Found by the simulator (seeds 3219011123 and 4200077128, `--restless`), and fixed as
  [simulator.md](simulator.md#restless-schedules) tells. `crates/sim/tests/backlog.rs`
- A follower with a smaller bound on its tail than its leader's took a long uncommitted backlog at
  one message for each round of probing, and the shard committed nothing meanwhile. It dropped
  entries whenever its tail was long and any save was under way. Nodes of unequal memory could meet
  this; the simulator gave all nodes the same settings, and found it once it did not.
  `a_follower_takes_an_uncommitted_tail_that_is_longer_than_its_own_bound`
- In a very small log, pipelined reads whose replies each filled it kept writes waiting for over a
  minute. No server has so small a log. Found by the simulator's dense schedules.
  `pipelined_reads_of_a_value_that_is_larger_than_the_log_do_not_crowd_out_writes`
- One script could make Lua call `exit`, or hang, on leader after leader, and so could any panic in
  a command. We priced Lua by hand and tested only the holes that we knew. Found by review.
  [script-sandbox.md](script-sandbox.md) has the tests.
- After a burst of requests was lost or refused, a client with no new traffic sent only 16 of them
  again in each retry period, so a thousand took over a minute. The answers to one round made the
  rest look queued, and the allowance that those answers had earned lapsed meanwhile. It is now kept
  until it is used. Ordinary schedules never had so many requests waiting; a dense one found it (1
  in 30,000). `a_client_sends_a_lost_burst_again_in_growing_rounds`
- With links down, a leader whose only quorum included a slow node kept the lead from the regions
  that it could not reach, for seconds or for good: each lag of its log began its wait before
  handing over afresh. Found by the simulator (seed 35905).
  `a_lagging_log_does_not_keep_the_lead_from_regions_that_are_cut_off`
- `onetrip bootstrap` could report success for bootstrap nodes that had just been stranded, since a
  leader says that it serves for a moment after it has lost its majority. Found by, and tested in,
  `a_bootstrap_fails_while_bootstrap_nodes_are_stranded_and_its_advice_works`
- With one node paused and one link down, two leaders could hand a shard back and forth for ever, if
  the election timeout was longer than the placement delay. Each new leader took the paused node for
  up for one timeout, and by that reckoning the other was better placed. Found by the simulator
  (seed 202717, and 221999 with `--harsh`).
  `leaders_do_not_trade_a_shard_while_each_in_turn_takes_a_paused_node_for_up`
- Busy leaders could hand a shard back and forth for ever if two regions were on the edge of sharing
  the leading, and their nodes counted different ones in. The incumbent kept the shard only if it
  was its turn with all of them or with none. It now keeps it with any of them. Found by the
  simulator (seed 543212).
  `a_leader_keeps_a_shard_that_it_was_dealt_by_a_node_which_counted_one_region_more`
- The same befell idle leaders where three regions nearly tie as their place (seeds 3060075 and
  3092336). `gathered_leaders_stay_unless_an_earlier_region_surely_ties`
- With one node paused and one link down, a region could keep a witness that it did not reach, and
  so lose its fast path, for as long as the only other candidate was catching up. Found by the
  simulator (seed 569252).
  `a_region_names_a_witness_that_is_behind_rather_than_one_that_it_cannot_reach`
- That fix let a new leader name a dead voter for one election timeout, since it takes all followers
  for up at first. Found by the simulator (seeds 2008810 and 2012394).
  `a_new_leader_does_not_name_a_dead_voter_as_a_witness_again`
- To reach a region that had no majority, the lead went to the one node that still reached it,
  however slow. That node could lose its quorum, and its successor handed it the lead again. Such a
  region now counts only as far away. Found by the simulator (seed 1015823).
  `the_lead_does_not_go_to_a_slow_node_for_the_sake_of_a_region_with_no_majority`
- The lead could go, again and again, to a slow node whose round trips outlasted the election
  timeout, and each time cost an election. Raft deposed it before its first answers came, so a new
  leader now has two timeouts for those. Found by the simulator (seed 4206543 at 7f67717); see
  [health.md](health.md#elections-with-no-vote-to-spare).
  `crates/sim/scenarios/new_leader_outlasts_a_slow_first_round_trip.txt`
- With three of seven regions out of action, an election took 5.5 s. A voter whose disk hung gave a
  candidate too few entries, and the one voter that could then win stood last. Found by the
  simulator (seed 5102522 with `--restless` at 5ae57d5); the same section has both fixes.
  `crates/sim/scenarios/hung_voter_catches_no_candidate_up.txt` and
  `voter_with_the_longest_log_campaigns_next.txt`
- 60 pipelined GETs of 1 MB got `TRYAGAIN` from a single node whenever its disk was slower than the
  pace of long reads, since they were refused as soon as they filled half the log. They now wait for
  room, and are refused only once that has gone on for 2.5 s. Found by
  `a_pipeline_of_long_reads_is_answered_in_full` on a busy machine.
  `a_few_pipelined_long_reads_wait_for_room_in_the_log`
- Runaway scripts unseated the leaders of a node that was short of cores: with a tenth of a core, a
  script's 50 ms of processor time last an election timeout. A script that has used 10 ms is now
  also stopped after 200 ms by the clock. Found by
  `runaway_scripts_fail_nobody_else_and_unseat_no_leader` on a busy machine, and reproduced by
  running it on one core beside ten busy loops.
  `on_a_starved_thread_a_costly_run_is_stopped_early_and_a_cheap_one_is_not`
- A long pipeline that had to wait at the leader crawled, and was still draining after 60 s. The
  leader's room for waiting requests filled with the pipeline's end, so its start was turned away,
  and the leader then took the gap for a dead client and closed the session. A write now displaces
  later ones of its own session, and a session that is being refused is not closed. Either remedy
  alone still missed the limit, and so did charging less for long reads. Found by the simulator
  (seed 9303478 with `--restless --harsh`, one of 6,000), which now settles 52 s after its faults
  end; about 30 s of that is its pace of reads.
  `a_write_displaces_only_later_ones_of_its_own_session_and_the_last_first`, `a_refusal_is_remembered_for_a_while_if_its_session_has_writes_parked`.
  Two drafts of that exemption left the room full for ever, and the simulator caught both: one
  counted the orphans that witnesses resend as a live client, and one did not even wake the waiting
  writes.
- A rollback cleared the cluster and then lacked the room that an interrupted backup kept.
  Found by an outside test of the operator's tools.
  [H3180](bugs/H3180-rollback-counts-on-a-backups-room.md), `crates/lab/tests/cluster/full_disks.rs`
- A busy node never sent the map to an added one, once the cluster had had many nodes.
  Found by an outside test of the operator's tools.
  [H3181](bugs/H3181-added-node-never-gets-the-map.md), `crates/protocol/src/node/tests/contacts.rs`
- A restore that had opened its first shard was not resumed at its own point.
  Found by an outside test of the operator's tools.
  [O3182](bugs/O3182-half-opened-restore-loses-its-point.md), `crates/lab/tests/cluster/restore_points.rs`
- `serve --check` passed a change of `peer` that a start refuses.
  Found by an outside test of the operator's tools.
  [O3183](bugs/O3183-check-passes-an-early-move.md), `crates/lab/tests/cluster/starting.rs`
- Slow links gave a script with a short chain across shards a final error. Found by an outside test of
  an earlier fix. [W3001](bugs/W3001-slow-links-refuse-a-short-chain.md), `crates/sim/tests/chains.rs`
- Bulk loads that began together were refused, and other clients with them. Found by an outside test of
  an earlier fix. [H2607](bugs/H2607-bulk-loads-are-refused.md), `crates/lab/tests/saturating/overload.rs`
- Gateways took the way to a new leader for a queue, and went on refusing. Found by a trial on forty
  machines. [H3340](bugs/H3340-further-leader-passes-for-a-queue.md), `crates/driver/src/admission/tests.rs`
- A new leader fenced no dead voter while its replay waited for a lock. Found by an outside check of
  the promises. [H3260](bugs/H3260-fence-waits-for-a-stalled-replay.md)
- After a restart, a shard waited while the disk with its longest log hung. Found by a test of an
  earlier fix. [H2207](bugs/H2207-hung-disk-with-the-longest-log-stops-a-restart.md)
- A frozen gateway's overdue write could run if the next leader knew no date at first. Found in the
  simulator. [D3261](bugs/D3261-leader-without-a-date-renews-a-frozen-deadline.md)
- A region's local reads could stay off for minutes after its node had been slow. Found by the experiment
  `recovery`. [H3341](bugs/H3341-local-reads-stay-off-after-a-slow-spell.md),
  `a_node_that_was_slow_may_hold_a_lease_as_soon_as_it_keeps_up`
- One cut link kept a region from writing, if its node had just stalled and its ballots were relayed.
  Found by the simulator. [H3380](bugs/H3380-relayed-ballots-hide-a-cut-link.md),
  `a_node_that_restarts_behind_a_cut_link_after_a_stall_is_served`
- The Rust client reported NOSCRIPT for a call that ran later. Found by an outside test of the clients.
  [D3140](bugs/D3140-rust-noscript-for-a-call-that-runs.md), `crates/client/src/chain/tests.rs`
- The Rust client's `PUBLISH` overtook its pipeline's writes. Found by an outside test of the clients.
  [W3141](bugs/W3141-rust-message-overtakes-its-write.md), `crates/lab/tests/clients/library.rs`
- A package's `PUBLISH` that got `TRYAGAIN` was dropped, and answered 0. Found by an outside test of the
  clients. [W3142](bugs/W3142-package-drops-a-refused-message.md), `clients/tests/cases.py`
- A read-only user's `ONCE token EXEC` left its block open. Found by an outside test of the clients.
  [W3143](bugs/W3143-forbidden-once-exec-leaves-its-block-open.md),
  `crates/lab/tests/clients/security.rs`
- Many calls of a missing script or function timed their pipeline out. Found by an outside test of the
  clients. [H3144](bugs/H3144-missing-code-times-a-pipeline-out.md),
  `crates/lab/tests/clients/functions.rs`
- An `FCALL` with too few keys, or a bad `#!lua` line, discarded its block. Found by an outside test of
  the clients. [O3145](bugs/O3145-malformed-call-discards-its-block.md),
  `crates/lab/tests/clients/functions.rs`
- A package's pipeline of calls to a large library was never answered. Found by an outside test of the
  clients. [H3146](bugs/H3146-large-library-closes-a-batchs-connection.md),
  `crates/lab/tests/clients/repeats.rs`
- A package's blocking pop was out of line for a moment every 10 s. Found by an outside test of the
  clients. [W3147](bugs/W3147-packages-pop-leaves-its-line.md), which is open.
- A queue that was renamed and renamed back lost the element of a pop whose caller had gone. Found by a
  test of the fixes. [D3426](bugs/D3426-rename-and-back-loses-a-put-back.md),
  `crates/commands/tests/loans.rs`
- A pop at a node that was out of touch answered nil beside an element. Found by a test of the fixes.
  [W3427](bugs/W3427-paused-node-answers-nil.md), `crates/lab/tests/cluster/lost_waiters.rs`
- A node of 0.4.0 that is removed during a pause loses its put-backs. Found by a test of the fixes.
  [D3500](bugs/D3500-removed-node-of-0.4.0-loses-its-put-backs.md), which is open.
- A node that started on a hung disk ignored SIGTERM. Found by an outside test of overlapping faults.
  [H3100](bugs/H3100-start-on-a-hung-disk-ignores-a-signal.md)
- With leaders in several regions, reads and trades timed out on keys that were traded all the time.
  Found by an outside test. [H300](bugs/H300-reads-across-shards-time-out-with-no-fault.md),
  `reads_of_all_the_keys_keep_up_beside_trades_at_ten_gateways`
- A pipeline's messages were reordered by the Rust client, or dropped by a package. Found by a test of
  earlier fixes. [W3424](bugs/W3424-pipelines-messages.md), `crates/lab/tests/clients/library.rs`
- A package never got the reply to a slow change of functions. Found by reading the code.
  [H3520](bugs/H3520-package-never-hears-of-its-function-load.md), `crates/lab/tests/clients/functions.rs`
- `compare.py` misread a range that ends in a bracket. Found by a test of an earlier fix.
  [D3521](bugs/D3521-compare-misreads-a-range-that-ends-in-a-bracket.md), `clients/tests/moving.py`
- The packages' page misled about a write that was given up. Found by reading the code.
  [O3522](bugs/O3522-page-misleads-about-a-write-that-was-given-up.md)
- A script across shards that followed a long chain of short fields timed out. Found by an outside test.
  [H1901](bugs/H1901-chain-across-shards-never-succeeds.md), `a_long_chain_ends_at_its_first_send`
- In an outage, each 2,048 reads of a pipeline waited for a timeout of their own. Found by a test of an
  earlier fix. [H3425](bugs/H3425-held-reads-wait-a-second-timeout.md),
  `reads_that_are_held_back_in_an_outage_do_not_each_wait_a_timeout_of_their_own`
- Pipelines of reads that began together were refused on an idle cluster. Found by a test of an earlier
  fix. [H3540](bugs/H3540-pipelines-of-reads-are-refused.md),
  `pipelines_of_reads_that_begin_together_are_not_refused`
- The error for a script that could not be fetched hid its cause. Found by the experiment `upgrade`.
  [O3560](bugs/O3560-unread-script-hides-its-cause.md), `crates/lab/tests/clients/failed_exec.rs`
- The Rust client took a job's refusal for a final error. Found by reading.
  [W3561](bugs/W3561-jobs-refusal-is-final-for-the-rust-client.md), `crates/lab/tests/cluster/full_disks.rs`
- Beside a closed tag, `backup --follow` made one cut after another. Found by an outside test of backups.
  [H3562](bugs/H3562-follower-cuts-without-a-pause.md), `crates/lab/tests/cluster/restore_matching.rs`
- An `LINSERT` within both of its limits is refused. Found by an outside test of the limits.
  [O3563](bugs/O3563-linsert-within-both-limits-is-refused.md), which is open.
- A leaving subscriber misses messages from a node of 0.4.0. Found by a test of a fix.
  [W3564](bugs/W3564-leaver-misses-messages-of-0-4-0.md), which is open.
- The only voter that can win withdraws for one that cannot. Found by the simulator.
  [H3565](bugs/H3565-only-fit-candidate-withdraws.md), which is fixed.
- A write that is replayed behind a lock is late for that lock's holder. Found by the simulator.
  [W3640](bugs/W3640-replay-behind-a-lock-is-late-for-its-holder.md), which is open.
- A batch's token that was used for other commands ended the node. Found by an outside test of the core.
  [O3590](bugs/O3590-reused-batch-token-ends-the-node.md), `crates/lab/tests/clients/repeats.rs`
- The tool's repeat of a change undid a later one. Found by an outside test of the operator's tools.
  [S3610](bugs/S3610-tools-repeat-undoes-a-later-change.md), `crates/lab/tests/cluster/repeated_changes.rs`
- A note of revoked passwords that could not be read was ignored. Found by an outside test of the operator's tools.
  [S3611](bugs/S3611-unreadable-note-of-revocations-is-ignored.md), `crates/lab/tests/cluster/settings.rs`
- Restoring a backup of 0.1.0 brought a revoked password back. Found by an outside test of the operator's tools.
  [S3612](bugs/S3612-backup-without-settings-revives-a-password.md), `crates/lab/tests/released/main.rs`
- A password that was too long for a login was accepted. Found by an outside test of the operator's tools.
  [S3613](bugs/S3613-password-too-long-to-log-in.md), `crates/lab/tests/cluster/users.rs`
- A node took a certificate that no peer would accept. Found by an outside test of clients.
  [S3614](bugs/S3614-certificate-that-no-peer-accepts.md), `crates/transport/src/security/authority.rs`
- In a batch, `EXEC` and a last `WATCH` overtook a write to a watched key. Found by an outside test against Redis.
  [W3600](bugs/W3600-exec-overtakes-a-write-to-its-watched-key.md), `crates/lab/tests/clients/batch.rs`
- A stale read overtook a write from before `READONLY ms`. Found by an outside test of pipelines.
  [W3601](bugs/W3601-stale-read-overtakes-a-write.md), `crates/lab/tests/clients/caching.rs`
- A function ran after its library was not found. Found by an outside test of functions.
  [W3602](bugs/W3602-function-runs-after-its-library-was-not-found.md), `crates/lab/tests/clients/functions.rs`
- Before a change of functions is answered, old code runs after the new. Found by the same test.
  [W3603](bugs/W3603-old-code-runs-after-the-new.md).
- A node that had just started published before it knew its peers' subscribers. Found by an outside test
  of clients. [W3630](bugs/W3630-new-node-publishes-too-early.md), `crates/lab/tests/cluster/pubsub.rs`
- One script's messages stopped a network thread for most of a minute. Found by an outside test of clients.
  [H3631](bugs/H3631-costly-messages-stop-a-thread.md), `crates/lab/tests/cluster/pubsub.rs`
- A removed node's subscribers stayed connected and heard nothing. Found by an outside test of clients.
  [W3632](bugs/W3632-removed-node-keeps-deaf-subscribers.md), `crates/lab/tests/cluster/pubsub.rs`
- A pop's element came back after `restore --match`. Found by an outside test of the operator's tools.
  [W3620](bugs/W3620-element-comes-back-after-restore-match.md)
- After a restore, the repeat of a call was told that nothing was changed. Found by the same test.
  [W3621](bugs/W3621-restored-call-is-told-nothing-changed.md)
- A script that had failed on 0.1.0 was applied by its replay. Found by an outside test of salvages.
  [W3622](bugs/W3622-script-of-0-1-0-is-replayed-with-lists.md)
- A key with a very short life was swept up to a minute late. Found by an outside test of the feed.
  [O3623](bugs/O3623-short-life-is-swept-late.md)
- LREM and ZADD were refused within their listed limits. Found by an outside test of the limits.
  [O3624](bugs/O3624-listed-limits-of-lrem-and-zadd.md)
- A write that a package had given up landed later, over a newer one. Found by an outside test of the clients.
  [D3580](bugs/D3580-write-that-was-given-up-lands-late.md), `clients/tests/cases.py`
- The packages never left a node that was cut off or removed. Found by an outside test of the clients.
  [H3581](bugs/H3581-packages-stay-with-a-node-that-is-cut-off.md), `clients/tests/cases.py`
- `compare.py` could not copy a set with a long name. Found by an outside test of the clients.
  [O3582](bugs/O3582-compare-cannot-copy-sets-with-long-names.md), `clients/tests/moving.py`
- The advice on client-side caches was untrue for redis-py. Found by an outside test of the clients.
  [O3583](bugs/O3583-advice-on-caches-was-untrue.md)
- A call that got `NOSCRIPT` in its repeat ran later from the first send. Found by an outside test of the core.
  [D3591](bugs/D3591-late-first-send-runs-after-noscript.md), `crates/lab/tests/clients/repeats.rs`
- A plain Redis library repeats a write without a token. Found by trying such libraries.
  [D3900](bugs/D3900-library-repeats-a-write.md), `crates/lab/tests/cluster/user_settings.rs`
- A pop's element is lost with a reply that nobody reads. Listed by a review of the documents.
  [D3901](bugs/D3901-pops-reply-is-lost.md), which is open.
- A package's pipeline of blocks takes a round trip for each. Listed by a review of the documents.
  [H3905](bugs/H3905-batch-of-blocks-takes-a-round-trip-for-each.md), which is open.
- A node can exceed its budget of memory. Listed by a review of the documents.
  [O3907](bugs/O3907-node-exceeds-its-budget-of-memory.md), which is open.
- A node with no room to catch up stalls its shards. Left by the fixes for full disks.
  [H3903](bugs/H3903-node-has-no-room-to-catch-up.md), which is open.
- One client can slow others down. Found by reviews of isolation between users.
  [H3904](bugs/H3904-one-client-slows-others-down.md), which is open.
- Several smaller faults are left. Listed by a review of the documents.
  [O3906](bugs/O3906-smaller-faults.md), which is open.
- The tool's repeat of `trust-disks` vouched for a later start. Found by a test of a fix.
  [D3641](bugs/D3641-repeat-of-trust-disks-vouches-for-a-later-start.md), `the_word_on_disks_is_not_repeated`
- A restore passes over a silent node that has the only note of a revocation. Found by a test of a fix.
  [S3642](bugs/S3642-restore-passes-over-a-silent-nodes-note.md), which is open.
- Messages passed each other when a proxy changed nodes. Found by an outside test of the proxy.
  [O6400](bugs/O6400-messages-pass-each-other-behind-a-proxy.md), which is open in part.
- An overloaded leader crashed on an overdue write to a cold tag. Found by the trial of two billion keys.
  [H6300](bugs/H6300-overdue-cold-write-overflows-the-stack.md), `an_overdue_write_on_a_cold_tag_is_refused_though_there_is_no_room_to_park_it`
- With half of the links down, a region could not write, or elections went on. Found by the simulator.
  [H2600](bugs/H2600-half-of-the-links-are-down.md), of which slow cases are open.
- Under TLS, the sizes of abridged entries told how much of a guess at a key or value was right. Found by a second try at the packing.
  [The try](packed-json.md#a-second-try-at-a-secret), `crates/protocol/src/replica/references/mod.rs`
