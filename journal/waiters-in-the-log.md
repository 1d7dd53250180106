# Waiters in the log

[The protocol's page](../docs/protocol/services.md#blocking-pops) says how it works.

## The problem

In 0.5.0 only nodes' memories knew who waited for a key. No replay could see that, so each way of
overtaking a waiter had needed its own rule, and four were left open. A new leader's replay took a
waiter's element (W2984), and so did a DEL while a package repeated its pop (W3147). A waiter for two
keys took an older waiter's element (W2105). And silence stood for nil, so a node that had just been
cut off answered nil beside an element (W3427). The simulator ran none of this.

## The options

Only the last was built, so the others' costs are estimates.

| Option | Why not |
|---|---|
| A push moves its element into the oldest waiter's cell, and the gateway collects it | It was the review's lead. But the element is in no list meanwhile. After any node's death, LLEN says 0 and later 1, and a later element is delivered first. A waiter for several keys needs a lock for each push, which limits Celery to a push in two round trips. BLMOVE needs that lock too. |
| The same, but only when a write would overtake | The same wrong answers, more rarely. |
| Lock a key while it has both elements and waiters | It is exactly Redis, with one rule. Pushes would wait too, at about ten a second. |
| The line is in the data, and each gateway collects for itself | No messages but a hint. Three waiters that are woken together then get the elements in the order of their distance. Parking the younger ones does not work across shards, where they hold locks. |
| A cell for each waiter | A header travels with every transaction and a key's other cells do not, so a try across shards could not learn its rank. |
| Ranges of tickets in the header | Small for any crowd, but a repeat needs a second token to find its ticket. |
| **The line is in the header, and the leader's node runs the accepted tries in order** | Chosen. |

The choice rests on one thought. Every pop stays an ordinary atomic pop, so no mistake about turns
can make a history unlinearizable. The data decides only who may go when, and the usher, which has
all the timers, only makes things happen.

## Smaller decisions

- **A replay needed no new rule.** A write that gets ahead of a line "goes by the date". Such a write
  is never fast, and a replay already drops it. We had thought that a replay must wait for waiters.
- **A waiter is a guest at every node of its shard.** It already kept a standby at each. Making the
  five alike removed the search for leaders, the calling in, the yields and the contact.
- **A line lists 256 waiters.** Each push rewrites it, at about twelve bytes for each. With no bound,
  10,000 waiters would write over a gigabyte to be served. The leader's node counts the others.
- **Nil needs an instant at which all the keys were empty,** and a busy key may never be. 0.5.0 then
  took an element out of turn. The first idea was that every timeout holds pushes until its keys are
  empty. With 100 idle workers and timeouts of a second, nearly every push would have waited. So a pop
  remembers that it has once found its keys empty, looks again while it has not, and holds pushes only
  as a last resort.
- **A nil waits for the elements that were there at the timeout.** Their waiters may be dead, and the
  elements would then be this pop's. It need not wait for later ones, or it might never end.
- **A newcomer may take the head while enough is left for those who wait,** as LPOP may. Redis would
  give it a later element. If it had to join the line instead, the line of a busy queue would never
  empty, and each job would cost three round trips in place of one.

## What was wrong at first

| Found by | The fault | The fix |
|---|---|---|
| The test of W3147 | A repeat's first try was stuck in its session, behind the DEL that waited for it. It became a guest only after that try. | A try under a shared token that has no answer in 250 ms attends meanwhile. |
| The test of W2984 | The new leader's usher read the key behind the held DEL. 0.5.0 had met this too, and we had dropped its fix as needless. | A held write shows the usher what it has found. |
| An outside test | A younger BLMPOP with COUNT took the older waiter's element as well. | A try must leave one element for each older waiter. |
| The same tester, by reading | Ties were ordered by arrival in each key. Two waiters could then stand in opposite orders in two keys, and hold each other up. | One order for all lines, and a repeat takes its place from any line that has it. |
| A trial of the upgrade | With waiters for one key and for several mixed, a DEL overtook the latter after 3 s, in 0.5.0 too. Their transactions waited in the usher's stream behind tries that were stuck behind that DEL. | [Fixed later](bugs/W6000-held-write-overtakes-a-waiter.md). Two streams, between which the usher kept the order, cured it. But 100 such waiters then took 12.1 s in place of 0.6, so that was undone. |
| An outside load in Celery's shape | Its keys were never empty, so most timeouts held pushes up. A push's p90 rose from 0.19 to 1.2 s. | Such a pop waits 6 s longer first, in which it is likely to be served. One to which a later key's element is owed no longer holds pushes at all. With 400 workers on five regions, a push's median fell from 2,057 to 239 ms. |

The simulator found none of these. Its judge then excused a write that was held for the full 3 s, and its
pops have no COUNT. It notices the breaks `WaiterIsOvertaken`,
`RepeatLosesItsPlace` and `NewLeaderOvertakes` within its first two seeds.

## What was measured

One run of each, on three regions with the leaders in us-east, on cores that others took 53 to 79% of.
Times are in ms, and the queues had 60 workers. This was before the last two rows above were settled.

| | 0.5.0 | Lines |
|---|---|---|
| From a push to a worker in us-east and in eu, one key | 149, 287 | 154, 280 |
| The same for four keys in several shards | 220, 360 | 221, 358 |
| A timeout of 500 ms | 502 | 573 to 646 |
| Jobs a second with 2,000 offered, one key | 585 | 587 |
| The same for four keys | 72 | 48 |

## What is left

- The simulator runs the shard's rules, `Wait` and `Usher`. It stands in for the lines between nodes,
  and does not run the doubt about tokens or the putting back, which are as they were.
- Pops that wait at the finalizing are in no line for up to a second, in which a DEL overtook 22 of 100.
  So each now leaves a standby at its shards' nodes first.

## Timeouts on a queue that is never empty

Nil needs an instant at which the keys were empty, and each waiter had to see one for itself. If it held
pushes up to get one, the next waiter's hold began before it had ended. Hence the overtime of 6 s, which made
nils late. An overtime of 1 s had made one push in a hundred take 3.2 s on five regions.

| Option | Why not |
|---|---|
| A node shares what its waiters' reads have found. | Not built. Those reads wait behind the node's held pushes, and so never see the key empty. |
| The line keeps the date at which its key was last empty. | Not built. A nil would rest on two nodes' clocks. |
| **Each waiter's entry notes whether the key has been empty, and whether it has had elements.** | Chosen. It takes no more bytes. |

If only one of a pop's keys has had elements, and that one has been empty too, there was such an instant. So one
hold serves all who are in line, and ends with the last element's pop instead of a round trip later. The overtime
is now 0.5 s. A pop with two busy keys must still see the instant itself.

Workers waited 1 s each for 40 jobs a second, with the leaders in us-east. Each figure is from one run of 22 s, on cores
of which others took about 80%. They are the median and the 99th percentile, in ms.

| | 0.5.0 | Before | After |
|---|---|---|---|
| 400 workers, one key, five regions: a nil is late by | 283, 1,226 | 2,214, 7,065 | 524, 1,051 |
| A push takes | 193, 1,043 | 183, 627 | 181, 335 |
| 400 workers, four keys of which one is busy, three regions: a nil is late by | 1,492, 1,980 | 3,091, 7,462 | 1,634, 2,905 |
| A push takes | 97, 821 | 99, 1,140 | 135, 675 |
| 200 workers, 30 jobs a second on four busy keys, three regions: a nil is late by | 1,425, 2,408 | 2,044, 4,902 | 1,298, 2,361 |
| A push takes | 95, 241 | 118, 297 | 144, 2,062 |

The last row is the cost. With several busy keys, the shorter overtime has pushes wait more often.

## A waiter that had accepted a dead leader's offer

A tester killed leaders just after a push, and 31 of 1,584 waiters with keys in two shards were overtaken. On losing its
place, such a waiter read its token and heard no offers meanwhile. That read was stuck behind the write that waited for
it, so the new leader passed it over as silent. The read now gives way to offers, as the periodic one did, and none of
1,584 was overtaken. `a_waiter_that_had_accepted_a_dead_leaders_offer_is_not_overtaken` tells that story, but it passed 15
runs without the fix too, so it has not been seen to fail.
