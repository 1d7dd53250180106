# Bugs found by the checks

One line each: what went wrong, what found it, and its regression test.

- A voter that was being replaced could be elected with the end of its swap uncommitted; committing it left a leader that Raft would not let log, and the node panicked. It now steps down. Found by review. `crates/sim/scenarios/replaced_voter_that_is_elected_steps_down.txt`
- Recovery took the leader's own record of an older term for the body, but that record goes when the inherited barrier commits, which could happen halfway through a replay of more than 256 writes and panic. Found by review; the test shows the fetch, not the panic. `crates/sim/scenarios/recovery_fetches_a_body_it_holds_from_an_older_term.txt`
- A request sent after a key's time to live, while the shard had no leader, saw the dead value: it reached only witnesses, and replay never expired anything. Replay now expires what is overdue by the request's own clock, and the leader gives no fast verdict where that clock and its own disagree. Found by `onetrip-lab check`. `crates/sim/scenarios/replay_does_not_revive_an_expired_key.txt` and `key_overdue_by_the_clients_clock_alone_is_not_fast.txt`
- On an idle shard, a learner that had the whole log stayed in Raft's probing state, so it was never made a voter and a wiped node did not become whole until the next write. Found by wiping the leader of an idle lab cluster (2 runs in 6). `crates/sim/scenarios/learner_of_an_idle_shard_is_let_in.txt`
- `onetrip node replace` could fail at its last step, because leaders were moving to the new node and a shard between leaders counted as still needing the old one. It now waits that out. Found by `onetrip-lab check`. `a_dead_leader_is_replaced_under_load` sets up the race, but can't force it.
