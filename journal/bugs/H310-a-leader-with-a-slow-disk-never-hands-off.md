# H310: a leader whose disk was slow, but not stalled, never handed off under load

## How it showed

With 700 or 900 ms added to each `fsync`, a leader said that it was slow and kept its shard for as
long as writes came. Every write took the ordered path. In the simulator, such a node that was asked
to stop stayed for its full 8 s, and its shard then held an election.

## The cause

A leader counts an entry as waiting until its own disk has it too. So its log seemed to lag, and to
stand still between two syncs. It took that for a stall, into which it must not hand off, and began
its wait afresh each time. The fix of [H25](H25-a-handoff-meets-a-stall.md) made fewer writes enough
for this.

## The fix

The log does not count as lagging there while the others have committed more than the leader's own
disk has. The transferee then has nothing to wait for.

## The test

`a_leader_whose_disk_is_slow_but_not_stalled_hands_off_under_load`.

## The cost

None.
