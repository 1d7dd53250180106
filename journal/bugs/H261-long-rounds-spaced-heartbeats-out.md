# H261: long rounds spaced a leader's heartbeats out

## How it showed

`runaway_scripts_fail_nobody_else_and_unseat_no_leader` saw elections on a machine with a load of
over 100. We made a leader's thread share one core with busy loops, and sent it endless scripts for
20 s. Beside six loops there was no election. Beside twelve or 24, four runs of six had some, and
the two runs without scripts had none.

## The cause

On such a thread a script holds a round for 200 to 290 ms, since it is stopped by the clock only
after 200. The worker skips the ticks that it has missed, and Raft sends a heartbeat on every second
tick. So heartbeats were two rounds apart, and followers wait for 500 ms.

## The fix

A tick that comes 100 ms or more after the last one always sends a heartbeat.

## The test

`a_leader_whose_rounds_are_shorter_than_the_timeout_is_not_unseated`, in the simulator.

## The cost

A leader that is late sends up to twice as many heartbeats.

## The review

The overdue heartbeat left only at the end of the next round, and that round could run another script
first. So could the long round itself, so the gap was up to three runs. Now nothing costly begins
after a run of 100 ms by the clock until the next round has ended
(`after_a_run_that_held_the_thread_no_other_comes_before_the_heartbeats`). That costs costly requests
one round's wait, after a run that is far longer.

## What is left

One run and the waits for a core around it can still add up to the timeout. A script is not stopped
before it has had 10 ms of a core, since that would fail honest ones on any busy machine. So a node
whose threads get only a few hundredths of a core needs a longer `election_timeout_ms`.
`one_script_on_a_starved_thread_unseats_no_leader` shows that, and is expected to fail.
