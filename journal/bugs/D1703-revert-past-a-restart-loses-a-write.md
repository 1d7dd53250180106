# D1703: a revert to before a restart lost a write

An outside test of the core paused a node, ran a second process on a copy of its folder, and woke the
first after the second had died. The first then voted as a trusted replica, and a write was lost.

## The cause

A peer keeps a receipt only for the process that it heard last, and a process ignored receipts for
any other. The peer's objection to the disk was waived too, once the log had grown past the number
that it named, since that is how a node behaves that has made up for an old disk.

## The fix

A process notes which peers have shown a receipt for it, and which processes they named before that.
If such a peer later shows a receipt for yet another process, which it has heard itself, and whose
log got further than this one's began, then that process came later. The node quarantines its data
before it reads any message. No format changes.

The number alone would not do. An old copy that has caught up meets the same receipt from a peer that
was away, and to quarantine it then would add a faulty disk.

## What is left

A peer that the process had never met before the snapshot, or that has restarted since, still cannot
tell it from an old copy that has caught up.

## The test

The scenario `revert_past_a_restart_is_noticed`, with the break `LaterProcessUnnoticed`.
