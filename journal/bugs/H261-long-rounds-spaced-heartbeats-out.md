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

## What is left

With twelve to 24 loops, two runs of six still had elections, on a machine that had a load of over
100 besides. Those are too few runs to show a gain. One round and the waits for a core around it can
still add up to the timeout. Stopping scripts sooner would fail honest ones on any busy machine, so
we have not. A node whose threads get a twelfth of a core needs a longer `election_timeout_ms`.
