# O160: after a power cut, one link that was down stopped a shard

## How it showed

All five nodes restarted while the link between two of them was down. If one of those two had the
longest log, as a former leader often has, the shard had no leader for as long as the link stayed
down. Before [O2](O2-disk-a-moment-old-loses-a-write.md) it served.

## The cause

Doubted replicas need everybody's vote, which only the longest log gets, and that one could not
reach everybody. Doubted replicas neither offered nor took the entries with which a voter catches a
candidate up.

## The fix

Any voter now catches a doubted candidate up, so one that reaches everybody can win. The entries are
a prefix of their leader's log, whatever disk they come from. A mute replica does not acknowledge
them, since it may have forgotten a later term, and accepts no handoff among them.

Catching up keeps its limits: the two must be in the term in which the longer log ends, and the
difference must be small and hold no change of members.

## The test

The scenario `power_cut_mends_itself_across_a_cut_link`. The break `MuteConfirmsCatchUp` loses a
write in `mute_candidate_confirms_no_entry`, and `AcceptHandoffAfterRestart` splits the log in
`mute_candidate_accepts_no_handoff`. Another replica now wins at the end of
`doubted_replicas_wait_for_the_operator`.

## The cost

None that we know of.

## What was left, and its fix

An outside test of the known limits showed the wait beyond those limits, and beside a hung disk.
Catching up in pieces would have covered only the first limit. So a third voter now passes ballots
and lists on, and the longest log wins wherever it is. A voter with a hung disk answers from memory.

The scenarios `restart_mends_itself_across_a_cut_link_by_a_relay` and
`restart_mends_itself_beside_a_hung_disk` end in the wait without that. The model has a voter that
answers from memory and then crashes. A disk that hangs before its node has opened it still counts
as a missing region.

## The review

A review followed the entries of a mute replica to the leader's count, the reports to clients, the
commit index, votes and handoffs, and found no way for them to count too early. It also ran some
7,600 random continuations of these three scenarios and of a calm cluster, with old copies, power
cuts, handoffs and late messages. None failed, while each of the two breaks failed over a fifth.
