# When refusals begin, and when they end

All figures here are from the model in `crates/driver/src/admission/tests.rs`: the real admission of
five nodes at the reference distances, before one queue, in steps of 1 ms. **None of these changes
has been timed on real processes.**

## The onset

**This rule was taken out again**, for the reason under [Review](#review).

A surge of twice the capacity was [first refused after 1.3 s](twice-the-best-rate.md), against a
target of 100 ms. Less patience is no cure, since a leader at half its capacity for 2 s must cost no
refusal. But the two differ: in a surge, more arrives while as much completes as ever. So
`surge.rs` limits a shard that was steady once it has been offered 1.5 times its best recent rate for
two periods, and has a queue that no pause excuses. It must come over many connections, so a bulk
load is treated as before. So is a cold start.

| Twice the capacity, at four phases of the period | Before | After |
|---|---|---|
| First refusal, ms | 1,222 to 1,350 | 450 to 600 |
| Longest queue, ms | 1,227 to 1,339 | 440 to 589 |

The target is still missed. A node learns of a queue from its answers, which take up to 150 ms with
no queue at all, and a load that leaps but fits must not be refused. Only a known capacity would do.

The price is that a surge of half a second to a second is now partly refused, where it used to be
served late. And a node's share is what it happened to have when its limit began. With repeats, in
one phase of three, the shares were from 16% to 27%, and 41 commands of the surge's first 4 s still
waited 10 s after its end. Before, the worst were 18% to 24%, and 4.

## The end

On forty machines, refusals went on for 12 s after the shards had left a sick leader. The model shows
the same if the next leader is further away. The longer route passes for a queue for 5 to 10 s, so
the limit shrinks all that time, and then grew by only an eighth in each period. Two rules help.

- **Quick growth.** From the third period with no queue, a limit that still refuses grows by half.
- **A longer route.** A seeming queue of 60 to 200 ms that stays the same for six periods, while the
  commands under way fall by an eighth, is added to the distance.

These are the seconds until the last refusal, and the thousands refused, at 20,000 offered a second.

| The next leader, and how long the last was sick | Before | Quick growth alone | The route alone | Both |
|---|---|---|---|---|
| As near, 8 s | 1.3, 5 | 0.8, 4 | 1.3, 5 | 0.8, 4 |
| 70 ms further, 8 s | 13.6, 166 | 11.4, 151 | 13.6, 166 | 11.4, 151 |
| 70 ms further, 10.5 s | 13.1, 190 | 9.5, 152 | 11.2, 61 | 9.0, 50 |
| 150 ms further, 12 s | 13.7, 219 | 8.5, 149 | 6.2, 58 | 3.0, 39 |

**So a detour of 70 ms still leaves a long tail.** Taking queues from 30 ms for a route ended those
two rows after 6.2 and 2.8 s. But under a true overload one node's commands also fall while the
others keep the queue, and the shares then drifted apart, as far as 10% to 33%. From 45 ms, a modest
user was still refused beside a greedy one. Quick growth after a cut made other regions queue behind
the repeats, so it is left out there.

The whole cure is for the sessions to tell admission of each new leader, so that it forgets the old
distance. [That has since been built](bugs/H3340-further-leader-passes-for-a-queue.md), with a
message from the leader.

## Review

The surge rule refused load that fits. Two periods cannot tell a surge from applications that catch
up after a stall of their own. And the best recent rate is only what was offered then, so a leader
that falters just as its load rises, as after a failover, seems as quick as ever. These are the
model's refusals at eight phases of the period.

| Story | Without the rule | With it | Phases that refuse |
|---|---|---|---|
| At 83% of capacity, applications stall for 0.5 s, and catch up at twice their rate | 0 | Up to 1,776 | 3 |
| The same for 0.8 s | 0 | 4,452 to 5,508 | 8 |
| At 67%, they stall for 0.9 s, and catch up at three times their rate | 0 | Up to 3,469 | 5 |
| The load doubles to 71%, just as the leader pauses for 0.2 s | 0 | Up to 290 | 3 |
| The same with a pause of 0.3 s, and 0.2 s at the old rate | 0 | Up to 1,256 | 5 |

Those refusals cost more than a surge that is refused 0.75 s later. So the rule is gone, and twice
the capacity is again first refused after 1.3 s. Its code is in
[onset-and-end-of-overload.patch](onset-and-end-of-overload.patch), and both kinds of story are now
tests. The two rules for the end stay, since they act only on a shard that is already limited.
