# H653: three tests of clients asserted a fast machine

## How it showed

With 30 copies at once and a load of 170 on 32 cores, they failed 27, 10 and 1 times in 141.

## The cause

- `runaway_scripts_fail_nobody_else_and_unseat_no_leader` blamed every election on its scripts. But
  nodes there went without a core for seconds, which no heartbeat survives
  ([H261](H261-long-rounds-spaced-heartbeats-out.md)).
- `a_pipeline_of_long_reads_is_answered_in_full` needed 60 MB to be logged and stored before the
  documented limits of 2.5 s and 10 s.
- `info_counts_keys_memory_and_errors` needed an `MSET` of 10,000 keys to end in 10 s. By reading, a
  slow first count could also have seen only some of those keys.

## The fix

Each answer was the documented one for a slow machine, so the tests were wrong. The first now
excuses elections, and timeouts beside them, if a node's thread has waited 250 ms in all for a core.
The second lets a read be cut short after 2.5 s, and no sooner. It and the third have a longer
request timeout, and the third waits for the first count to end. The first two each have a new twin,
with the same workload and the old limits, which a crowded machine cannot disturb.

## The test

`runaway_scripts_take_no_election_timeout_of_a_round` measures rounds in processor time, and
`sixty_pipelined_reads_of_the_longest_value_are_all_answered` runs in the simulator.

## The cost

The first takes some ten seconds.
