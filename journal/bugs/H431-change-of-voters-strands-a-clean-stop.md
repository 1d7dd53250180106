# H431: a change of voters left a cleanly stopped node waiting for the operator

## How it showed

Schedule 9313073 with `--forgetful`, at de59a19. One node of three was destroyed, and was being
replaced. A second stopped cleanly, and was back 60 ms later. The shard served nothing until the
operator trusted the disks.

## The cause

The leader began the change of voters 9 ms after that stop, although it had heard that the node was
leaving. The change could not commit without that node. And a replica cannot
resume while a change is in the log.

There were two siblings. A node stopped at once in the middle of a change. And a stop that waits for
an election counted every region with a running node as staying, even if the shard's voter there
was on another node, which was down.

## The fix

A leader begins a change of members only while a majority of the voters keep up with its log, and
are neither leaving nor mute. A stop waits for a change that is under way, as it does for an
election, for up to 2.5 s. Peers tell a stopping node which shards they vote in, and it counts the
staying regions for each shard.

A change that takes longer than that wait still makes the stop count as a crash. So does one that is
logged in the instant before the leader hears of the stop, if its entry arrives after the node has
gone.

## The test

The scenarios `voters_do_not_change_while_a_needed_one_stops` and
`clean_stop_waits_for_a_change_of_voters`, and
`a_stop_waits_for_an_election_though_the_missing_voters_neighbour_runs`.

We also stopped either live node at 41 moments of such a replacement. Without the fix, 40 of the 82
runs ended with the shard waiting. With its first version one did, because the node went by an old
report of its replicas. It now takes a new one, and `clean_stop_notices_a_change_that_has_just_begun`
is that run.

## The cost

A stop during a move may take up to 2.5 s longer, and a move pauses while a voter that it needs
restarts. No format changes.

## The review

What is left is [H681](H681-restart-during-a-move-waits-for-the-operator.md).

The test of [H270](H270-snapshots-are-sent-twice-at-once.md) moved the lead by saying that two nodes
of three were leaving, and left them so while a third joined. It now takes that back before each
change of members. Its assertions are the same.

A review checked that test. With H270's fix undone it failed in three runs of three, with "two copies
are being sent at once".

In 0.4.0, [the fence](../fence.md) has replaced the notes of clean stops.
