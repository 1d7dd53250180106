# H2207: a hung disk with the longest log stops a restart

This is open, and is what remains of [O160](O160-power-cut-and-a-cut-link-stop-a-shard.md). A test of
that fix killed all three nodes while the leader's log was ahead, and hung its disk once it ran
again. Nothing was served until `trust-disks` was run. Release 0.4.0 waits too.

## The cause

The replica wins the pre-vote, which needs no save, and enters the next term in memory. It then
refuses every shorter log, and may catch a candidate up only within the term in which its log ends.

## The fix

None has been tried. Its refusal cannot be ignored, since it and one old disk may have committed
those entries. Nor does it help to keep a stalled node from campaigning, since that term may be the
first thing that it tries to save. It could save something before it asks for pre-votes, but a
difference beyond the limits of catching up would still stop the shard.

## The test

`known-issues/slow/H2207-hung-disk-with-the-longest-log-stops-a-restart.py` is expected to fail.
