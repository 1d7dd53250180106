# T1: the checks of old disks avoided the copies that lose writes

## How it showed

The simulator and `onetrip-lab check` passed while [O1](O1-two-old-disks-vouch-for-each-other.md)
and [O2](O2-disk-a-moment-old-loses-a-write.md) lost acknowledged writes on real processes.

## The cause

Both put a copy back only once peers could recognise it. Random schedules also restarted no node
during a lasting outage.

## The fix

Any crash in a schedule may now leave a copy of any age, down to one fsync, in up to a minority of
regions (`crates/sim/src/faults/forgetting.rs`). Three schedules in ten have this, and all do with
`--forgetful`. A lasting outage may include a restart. The lab has a second kind of rollback, whose
copies no peer can recognise.

## The test

`old_disks_of_any_age_break_no_promise`, which also requires that over a hundred unrecognisable
copies were put back, and the breaks of O2's rules.

## The cost

None.
