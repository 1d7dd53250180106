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

The first test excuses elections, and timeouts beside them, only if a thread that carries heartbeats
was starved: it waited 250 ms for a core within one election timeout, and hardly ran. Nothing is
excused if a thread had four scripts' processor time without sleeping. The third waits for the first
count to end. The first two each have a new twin, with the same workload and limits, which a crowded
machine cannot disturb.

## The test

`runaway_scripts_take_no_election_timeout_of_a_round` measures rounds in processor time, and
`sixty_pipelined_reads_of_the_longest_value_are_all_answered` runs in the simulator.

## The cost

The first takes some ten seconds.

## The review

The first fix was too lenient. It excused elections after waits of 250 ms in all, and so passed four
times in four with pacing broken, beside four busy loops a core. The present test fails with that
break on a calm machine, and did six times in eight beside eight loops a core. The first fix also let
long reads be cut short after 2.5 s, which passed with a store that took 3 s for each batch. So the
second test is as it first was, and the third has its old request timeout. Both pass beside 16 loops
a core, in the same time as at 04b04c3, but both still need a disk that does not stall for seconds.
