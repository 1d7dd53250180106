# O172: a replaced voter vouched beside an old copy of its successor

The fix below caused lasting waits, and is no longer needed.
[O190](O190-disk-lost-long-ago-holds-up-a-restart.md) says why, and which scenarios have replaced
its test.

## How it showed

In five regions, a voter had been replaced while it was cut off. Its successor and a node of another
region both started on old copies, while the only peer that knew better was down. The second node
ran on its copy. So it did when the successor came back with an empty disk.

## The cause

A starting peer must not count as a running voter, since it may be an old copy too
([O1](O1-two-old-disks-vouch-for-each-other.md)). But the successor's answer was enough to let the
replaced voter, which was running, speak for the region.

## The fix

An owner that is a voter speaks for its region alone only if it is running. Otherwise every node of
the region that may be a voter must be running. One that is no voter must also never have had
another disk, since the true voter may have been on that.

## The test

The scenarios `replaced_voter_beside_an_old_successor_is_harmless` and
`replaced_voter_beside_an_emptied_successor_is_harmless` have replaced the unit test.

## The cost

While a shard moves within a region that has a starting node, or one that has ever lost a disk, that
region may count only when every other region has answered.

## The review

By reading, a start at which every node answers waits no longer than before. With one region down,
the cost can be a wait that lasts, which is [O190](O190-disk-lost-long-ago-holds-up-a-restart.md).
