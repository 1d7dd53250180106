# H681: a restart that meets a move can wait for the operator (open)

## How it shows

In each of three cases a shard serves nothing until `onetrip trust-disks` is run for the sound
disks. No write is lost. Each has a scenario that shows the wait, and goes otherwise once it is
fixed.

1. A node stops cleanly beside a lost minority, and a change of voters outlasts the 2.5 s for which
   the stop waits: `clean_stop_in_a_long_change_of_voters_waits`.
2. A node stops cleanly beside a lost minority, while the replacement is catching up. At its start,
   a node that saw the stop is slow to answer, and is itself being removed:
   `clean_stop_beside_a_slow_custodian_that_leaves_waits`.
3. Most nodes restart, and one has a copy of its disk from before a shard moved to it, which no
   peer recognises: `copy_from_before_its_replica_waits`. With an empty folder there, the shard
   mends itself.

## The cause

The first two are what [H431](H431-change-of-voters-strands-a-clean-stop.md) and
[H590](H590-clean-stop-runs-before-its-note-is-confirmed.md) left. A replica can resume only with
settled voters, and only if its node's note is confirmed before it opens. A stop cannot wait for
ever, and to wait for a node that is being removed would bring
[H430](H430-restart-waits-for-a-node-that-was-replaced.md) back, since it may be dead.

In the third, the node answers for a lost voter only if that was created on another disk. One of its
own disk that it no longer has is taken to have retired, and so its region never votes.

## What was tried

The third scenario mends itself with the break `RetiredCountsAsLost`, but that gives up a safety
rule. A fix needs a disk to remember the replicas that it has retired, which is a new format. No
code was tried for the first two.
