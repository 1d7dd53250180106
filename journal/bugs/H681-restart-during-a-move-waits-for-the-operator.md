# H681: a restart that meets a move can wait for the operator (open)

## How it shows

In each of two cases a shard serves nothing until `onetrip trust-disks` is run for the sound
disks. No write is lost. Each has a scenario that shows the wait, and goes otherwise once it is
fixed.

1. A node stops cleanly beside a lost minority, and a change of voters outlasts the 2.5 s for which
   the stop waits: `clean_stop_in_a_long_change_of_voters_waits`.
2. Most nodes restart, and one has a copy of its disk from before a shard moved to it, which no
   peer recognises: `copy_from_before_its_replica_waits`. With an empty folder there, the shard
   mends itself.

A third case, of a slow custodian that is being removed, is fixed:
[H821](H821-a-note-confirmed-late-was-of-no-use.md).

## The cause

The first is what [H431](H431-change-of-voters-strands-a-clean-stop.md) left. A replica can resume
only with settled voters, and a stop cannot wait for ever.

In the second, the node answers for a lost voter only if that was created on another disk. One of
its own disk that it no longer has is taken to have retired, and so its region never votes.

## What was tried

No code was tried for the first. A longer wait would only move the limit. To resume during a change,
a replica would have to ask the voters of every configuration that an election could have used,
which is a new safety rule.

The second scenario mends itself with the break `RetiredCountsAsLost`, but that gives up a safety
rule. A fix needs a disk to remember the replicas that it has retired, which is a new format.
