# D1002: a write that only a frozen witness held got a wrong time to live

## How it showed

The work on D745 found it. The leader failed as a frozen machine woke. The replay ended the key late
if the write had completed just before the freeze, and early if the witness had also restarted.

## The cause

The witness took its own gateway's request by the old date that they shared, and the replay could
only guess on which side of the freeze that had been.

## The fix

A gateway holds a request that may give a time to live back from its own witness until another
machine has answered. The witness then refuses an old one. Once the upgrade is finalized, replays
guess nothing.

## The test

The scenario `frozen_witness_records_no_old_time_to_live` with the break `OwnWitnessRecordsAtOnce`,
and `a_write_that_completed_before_its_witness_froze_keeps_its_deadline_in_a_replay`.

## The cost

Scripts and writes with a time to live send a probe, which a round's writes to one shard share. The
own witness syncs after the nearest region's round trip, and not during it.
