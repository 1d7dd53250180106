# O220: a forgotten vote elected a voter that was being replaced

## How it showed

A review of [O2](O2-disk-a-moment-old-loses-a-write.md) argued it, and two scenarios then showed it.
In the middle of a replacement, the outgoing or the incoming voter campaigned twice. One voter
granted both terms, and the requests to two others were delayed. That voter came back on a copy from
before. Everybody elected another replica for the first of those terms, which committed a write. The
delayed requests then arrived, the rival won the second term, and the write was lost.

## The cause

A winner by everybody's votes welcomes restarted replicas at once, since every other candidate has
voted for it and so given up. But the rival was in the joint configuration, and the winner in the
one before or after it, in which the rival has no vote.

## The fix

Only a voter in just one half of a joint configuration can be such a rival. When a sure majority has
voted for it, it does not lead, but campaigns for the next term at once, and leads if it wins that
too (`must_win_again` in `replica/ballots.rs`).

Say that a vote for the second term is forgotten, and the voter's next run is welcomed by a winner
that everybody elected. That election began after the restart, and so after a majority had voted in
the first term. One of them remembers, so the winner's term is the second or a later one. Every
voter that remembers is then in that term, and none can give the rival the vote that it lacks.

These were weighed:

- *Asking the outgoing voter too* waits for ever if its machine is gone.
- *Forbidding such a voter to campaign* stops the shard if it has the longest log.
- *Committing nothing until everybody holds the winner's first entry* makes a restart of all nodes
  wait for the slowest replica, and needs a second way to count commits.

## The test

The scenarios `forgotten_vote_for_an_outgoing_voter_undoes_no_write` and
`forgotten_vote_for_an_incoming_voter_undoes_no_write`, with the break `HalfVoterWinsOnce`.

## The cost

An election that such a voter wins takes one more round trip and one more term. Nothing else
changes.
