# H400: a leader that could not commit kept its shard for as long as the faults lasted

## How it showed

In one of 10,000 schedules (8006490, with `--hostile --flushes`, at fbc19ba), a leader could not
hear two regions, and a third's disk hung. Another region reached a majority, but the leader's
heartbeats kept it from being elected. No write completed until the faults ended.

## The cause

A leader resigns only if another region has a quorum. Since
[O2](O2-disk-a-moment-old-loses-a-write.md), a replica that has said that it is mute does not count
towards one, until we get a message of Raft from it. A follower gets none from other followers, so
it remembered their restarts for good. As leader it could not hear them at all.

## The fix

A replica counts as mute only while we can hear its node.

## The test

`a_stranded_leader_resigns_though_those_that_it_cannot_hear_were_once_mute`. That schedule passes
with this change alone, and so do 8811034 and 8834788 with `--forgetful`, which failed in the same
way.

## The cost

A leader that cannot commit may resign although nobody else can be elected yet.
