# H1152: each PUBLISH or ONCEUSED of a batch held up other players' writes

## How it showed

An outside test of the fixes to repeats sent 100 pairs of INCR and PUBLISH on 100 tags. They took
0.09 s in 0.4.0. Now 40 took 10 s, and the rest got TRYAGAIN. ONCEUSED and MEMORY USAGE did the
same. No release had this.

## The cause

A message suspended its connection until the earlier replies had come, and then until it had its
turn. A kept read waited for every tag, and held every tag back.

## The fix

Messages compete for their turns side by side, and only their replies wait. A turn is passed on to
the repeat if an earlier command fails. A read of one key waits for, and holds back, only its tag.

## The test

`other_players_writes_keep_their_deadlines_between_messages_and_kept_reads`.
`a_repeat_publishes_just_the_messages_behind_a_failure` guards the passing on.

## The cost

A turn is now held while the earlier commands run. If its node dies in that time, the repeat does
not publish the message, as in 0.4.0, and [says that it is in doubt](W7604-publish-answers-0-and-never-goes-out.md).

## What remains

A WATCH waits only for its own tags, and holds back those, and all reads and scripts. An EXEC right
behind it waits two round trips for its marks, where it waited one in 0.4.0.

A kept read that alternates with commands on its own tag still suspends the connection for a round
trip or two each time. It may settle its reply only once the earlier command has succeeded.
