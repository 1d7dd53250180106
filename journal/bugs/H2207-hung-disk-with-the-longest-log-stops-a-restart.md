# H2207: a hung disk with the longest log stops a restart

This is what remained of [O160](O160-power-cut-and-a-cut-link-stop-a-shard.md). A test of
that fix killed all three nodes while the leader's log was ahead, and hung its disk once it ran
again. Nothing was served until `trust-disks` was run. Release 0.4.0 waits too.

## The cause

The replica wins the pre-vote, which needs no save, and enters the next term in memory. It then
refuses every shorter log, and may catch a candidate up only within the term in which its log ends.

## The fix

Its refusal cannot be ignored, since it and one old disk may have committed those entries. So it hands
them over. A voter whose disk hangs answers a restarted replica's pre-vote with the next entries of its
log, whatever their terms, changes of members included. A long difference takes several rounds. The
receiver takes them only if they begin where its log ends, confirms nothing, and campaigns anew.

Replacing entries would not be safe, even by a more recent log. The receiver may have told a leader
where its log ends, and that leader would then commit other entries than it holds. So the wait remains
if every other voter's log ends in entries that the hung one lacks. That takes several failed terms in a
row, as in the scenario `restart_waits_for_a_hung_log_that_differs_from_all_others`.

Of 500 random stories of lost entries, a power cut and a hung disk, 201 waited before, and none does now.

## The tests

The model has the step `Extend`. The scenario `restart_mends_itself_when_the_longest_log_hangs` waits
without the fix, and `late_entries_of_a_hung_voter_replace_none` loses a write under the break
`ExtensionReplacesEntries`.

## The cost

There is a new message, so it needs a finalized upgrade.
