# H3340: gateways went on refusing after an overloaded leader had made way

## How it showed

A trial on forty machines refused requests for 12 s after the shards had left a sick leader. The
model of admission showed the same whenever the next leader was 40 to 70 ms further away.

## The cause

A gateway takes whatever a command needs beyond the shard's usual time for a queue, and it remembers
that time for 5 to 10 s. So the longer way to a new leader passed for a queue, and the limit stayed
at what the sick leader had managed.

## The fix

A node that comes to lead a shard tells all nodes (`NodeMessage::HasTakenOver`). The sessions could
not do that, since a gateway that forwards a shard's commands never hears of its leader. Admission
then lets the shard's distance rise by up to 200 ms, and measures it again. A limit leaves a quarter
of its places empty for those 0.6 s, and does not change.

These are the model's seconds until the last refusal, over five lengths of the sickness.

| The next leader is further by | Before | After |
|---|---|---|
| 0 ms | 0.6 to 1.2 | 1.0 to 1.3 |
| 40 ms | 1.0 to 9.6 | 1.2 to 1.4 |
| 70 ms | 2.4 to 11.4 | 1.3 to 1.6 |
| 150 ms | 3.0 to 3.3 | 1.6 to 2.2 |
| 260 ms | 13.6 to 17.3 | 7.8 to 11.7 |

Two drafts did harm if the overload went on under the new leader. Without the empty places, the queue
became a part of the distance, and stayed at 158 ms in place of 85. With them, but with a limit that
went on adapting, the nearest node took what the others had left: it kept 40% of the capacity, and
the furthest had 10%.

## The tests

`news_of_a_leader_keeps_its_distance_from_passing_for_a_queue`, and for the drafts
`new_leaders_that_are_overloaded_too_end_with_a_short_queue`. Both are of the model. No test with
processes covers the message, since it changes only how soon refusals end.

## The cost

One more message between nodes, which is sent only once the upgrade from 0.4.0 is finalized. After
five changes of leader within one overload, the model's nodes had 14% to 28% of the capacity each,
where they had 16% to 25%.
