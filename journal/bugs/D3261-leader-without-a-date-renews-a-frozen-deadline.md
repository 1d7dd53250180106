# D3261: a leader without a date renewed a frozen gateway's deadline

## How it showed

We found it in the simulator, when we tried whether a leader could serve without the date
([D9](D9-leader-with-a-fast-date-deletes-keys.md)). A gateway was frozen for 30 s with a write under
way, and the nodes restarted meanwhile, with one clock wrong. Once that was set right, the write ran,
long after its timeout. We have not shown it with real processes.

## The cause

A new leader's clock cannot show a freeze, so the date that comes with its reading must. This leader's
reading had none, and the gateway set the deadline anew by it. When the date came, the leader's clock
did not leap with it, so it looked like a mere change of the date.

## The fix

A reading without a date replaces no earlier one. The write keeps the deadline of the old term, which
the leader answers with a new reading each time.

## The test

The scenario `leader_without_a_date_renews_no_frozen_deadline`.

## The cost

A write that was sent while the new leader had no date runs only at a later repeat.
