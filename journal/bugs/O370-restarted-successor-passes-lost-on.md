# O370: a voter that had just restarted passed on the answer that its predecessor is lost

## How it showed

A review found it by reading. No schedule has lost a write by it. A candidate needs that answer for
both its pre-vote and its vote, and each would have to meet a start of the voter's node.

## The cause

[That answer](O161-replaced-replica-counts-as-lost.md) stops at a voter with a longer log. A replica
takes its members from its store, which may be from when it was a learner, and replays its log only
at its first flush. The host hands it the messages that have arrived before that.

## The fix

A longer log also stops the answer while its replica has committed entries that it has not applied.
The commit index is saved with every entry, so it covers the change that made the replica a voter.

## The test

`a_learner_that_has_yet_to_replay_its_log_may_be_a_voter`.

## The cost

A candidate may have to ask once more, if its request meets such a learner.
