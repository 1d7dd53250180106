# D745: a machine that was frozen ends times to live early (fixed, but for its first instant)

## How it showed

A node was stopped for 20 s, and a preloaded library held both of its clocks back by as much. Sixty
clients wrote through it with `EX 100` as it woke. All were acknowledged, and the keys of the first
four were to end 19 to 20 s early. After a minute's freeze, `EXPIRE pass 30` answered 1 in the
simulator, and the key went at once. [D710](D710-suspended-machine-goes-by-its-old-date.md) has two
narrower cases in which only the monotonic clock stops.

## The cause

A time to live counted from the gateway's date, and the machine cannot notice that time has passed
until it hears another. The leader took the command for one that was a minute on its way.

## The fix

A time to live counts from no more than 2 s before the leader's date
(`crates/commands/src/date.rs`). The leader need not know whether the command was slow or its sender
frozen. It takes effect only when the leader runs it, so Redis would count from later still. Such a
write completes by the ordered path, like any that the leader's date has shaped. A refusal was
weighed too, but it would have failed commands that were merely slow, and a ONCE token would have
had to forget it.

With the fix, no key of 720 was more than 2.0 s early, after twelve freezes in three and five
regions.

## With a second fault

Two cases were left at 0.1.0, and [frozen-machines](../frozen-machines.md) tells how they were
closed: the leader fails before it has replicated the write, or the frozen machine wakes into a bare
majority. That entry also shows why the instant before the machine hears anybody stays open.

## The test

`a_machine_that_was_frozen_ends_no_time_to_live_early` and
`times_to_live_with_an_old_date_count_from_the_leaders` in `crates/sim/tests/expiry/dates/` fail
without the fix. They give the leader such commands, and do not freeze a node.
The tests beside them cover the second faults, and
`a_frozen_leader_that_has_heard_nobody_yet_ends_no_time_to_live_early` is expected to fail.

## The cost

A write that gives a time to live does one more comparison. If it is over 2 s old, it takes the
ordered path, and so waits during a stall of the log. So does every such write while the date is
over 2 s behind that of the shard's last expiry, as after the majority's clocks were set back. No
message or stored form changes.

## The review

The fix gave wrong deadlines to some scripts across shards, which is
[W750](W750-old-scripts-across-shards-mix-two-times.md).

One remedy for the replay was built. The leader logged its date every second, so that a successor
saw that the write was too old to have completed, and dropped it. That passed the first of the two
expected failures. But no shard was idle any more, and ten scenarios went otherwise. In one the
cluster did not settle. Nor would it help if the log had stalled since before the freeze. It was
taken out again.
