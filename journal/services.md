# Stale reads, blocking pops and pub/sub

[The protocol's page](../docs/protocol/services.md) says how they work. This entry has what else was
weighed. None of the rejected designs was built, so their costs are estimates.

## The problem

A studio that moved its wallets had to keep Redis for chat and job queues, and its players waited 90
to 175 ms for each read of a friend's profile. None of the three may slow a player's write, and the
protocol has too many rules already. So all three were built outside it. The protocol gained one
read, which answers with the end of the leader's log.

## Stale reads

| Option | Why not |
|---|---|
| Date a follower by the leader's heartbeats or cutoffs | A deposed leader sends those too, and a write is complete up to 50 ms before its entry is even sent. It would also compare two machines' clocks. |
| The feed's fences | Each is a log entry. With 256 shards, four regions and ten a second, that is 10,000 entries a second, or about one core. |
| Read the follower's newest store, with no snapshot | A script reads several cells, and an apply batch can land between two of them. |
| Send every read of several shards to the leaders | An `MGET` of friends' profiles is the main use. |
| For several shards, compare each key in an old and a new checkpoint | A coin that is traded away and back looks unchanged on one side. Hence the hashes of changed keys. |
| Have each shard's node say how old its checkpoint is | A machine that was frozen with its clock would understate that, and a trade could show by half. Now only the reader's clock is read. |
| Ignore plain writes when checking for changes | More reads of active players would stay in the region, but the values would be of no one instant. Entries also do not say which write made an effect. |

A read after `WATCH` goes to the leader. Otherwise the usual loop of `WATCH`, `GET` and `EXEC` would
write back an old value and succeed.

## Blocking pops

| Option | Why not |
|---|---|
| Waiters stored in the key, and served by the push itself | It is the quickest, but a push would then write other keys' tokens, which witnesses know nothing of. A caller that has gone would also go on taking elements until a write said so. |
| The leader only wakes waiters, and their gateways pop | It was the first design. Three waiters that are woken together get the elements in the order of their distance. Waking one at a time serves about five a second. |
| The leader pops with no token | Its death between the pop and the reply would lose the element. |
| The leader tries each new waiter's pop once | A pop on four keys, as Celery sends every second, would be four more transactions. One `LLEN` for each new queue does the same. |

## Pub/sub

| Option | Why not |
|---|---|
| Through the log | Five disks would store what nobody may read later. |
| Send every message to every node, as Redis Cluster does | Chat is mostly regional, and traffic between regions is most of the bill. `PUBSUB NUMSUB` would also be wrong, and Socket.IO counts its servers with it. |
| The same, and gather the counts | `PUBLISH` would take a round trip to the furthest region. |

The chosen design makes `SUBSCRIBE` take that round trip instead, and has every node keep every
subscribed channel's name.

## What was measured

One run, on five regions with 32 shards, without link-time optimisation and on a machine that was
also compiling. The leaders, the pusher and the publisher were in us-east. Times are in ms.

| | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|
| From sending a push until the waiter has the element, median of three | 99 | 139 | 138 | 173 | 156 |
| `BLPOP` with a timeout of 500 ms | 594 | 643 | 643 | 663 | 685 |
| `SUBSCRIBE`, which takes twice as long the first time on a node | 151 | 178 | 221 | 221 | 222 |
| From sending `PUBLISH` until the subscriber has it | 1.1 | 36 | 46 | 76 | 59 |
| `GET` after `READONLY 1000`, median | 0.20 | 0.19 | 0.20 | 0.24 | 0.24 |
| `MGET` of 50 keys in many shards, median | 3.3 | 6.3 | 3.1 | 2.3 | 2.7 |

- With no writes going on, every read stayed in its region at 1,000 and at 500 ms. At 300 ms, 3 of
  asia's 762 did not. At those two shorter ages the median was 1.3 to 1.5 ms, probably because the
  nodes had begun to pace their rounds.
- The idle cluster took 0.31 cores, and 0.37 with 10,000 waiters. One push served all of those, in
  0.45 s. Refreshing every 50 ms took it to 0.85 cores, which is more than was expected.
- One connection published 327,000 messages of 100 B a second across an ocean, or 3,900 of 100 kB.
  One read 92,000 stale values of 750 B a second.

## Review

A reviewer who had not written the code read it, and tried it on five regions on a shared machine.

| Found | How it showed | Fix |
|---|---|---|
| A pop whose wait had ended was answered with nil from its token, and the leader took that for an empty list. | After a repeat of a timed-out `ONCE t BLPOP`, the next waiter slept while the list had an element. A timeout that races with a push could do the same. | The token keeps an empty array, which the gateway turns into nil. |
| A message that came between `SUBSCRIBE` and its confirmation was dropped. | `PUBLISH` answered 1, and nothing arrived. redis-py does not wait for the confirmation. | It stays in the mailbox until then. |
| Patterns were limited only for each connection. | With 26,000 of 500 bytes, one `PUBLISH` held a network thread for 4 s. | The cluster's patterns have one limit. The worst set that we found now costs 3.7 ms. An index by prefix would not help against patterns that begin with `*`. |
| Nothing paced the replies of stale reads. | Four connections that pipelined `GET` of 1 MiB and read nothing took a node with the default `memory_mb` to 3.2 GB. | Replies on their way may take 32 MiB. The peak is then 0.9 GB. With `memory_mb` at 1,000 it was 0.2 GB before and after. |
| A checkpoint could be made halfway through a new leader's replay, and show a later write without an earlier one on another tag. | By reading. | A term's first checkpoint is at or after the end that its leader told. |
| Workers took the lock of all queues for each key that a write changed. That lock was held while a silent node's waiters were passed over anew for each element. | By reading. | Workers lock only their shard's list of watched keys, and the waiters are passed over once. |
| A mailbox could grow without bound until its connection's next turn. Changes of subscriptions could fill a line until it closed. | By reading. | A mailbox empties itself at the limit. `SUBSCRIBE` waits for room, and an `UNSUBSCRIBE` that changes nothing sends nothing. |
| A script of 0.2.0 that called `PUBSUB` or `SUBSCRIBE` was replayed with another error than it first got. | By reading. | All nine commands keep their old error there. |
| The Go package sent `READONLY ms` again on a new socket, even after `READWRITE`. | By reading. | It forgets the age. |

The break `LogEndBeforeBarrier` is caught by a scenario. `onetrip-lab check` now has a team that waits
for jobs, and two that read with `READONLY ms`. Its waiters all use `ONCE`, since an element that is
put back has no place in its model. It would not notice a waiter that is served late.

100 waiters in five regions, most with timeouts of 50 to 400 ms on two shards, got each of 614 elements
once.

Two costs remain. Stale reads may keep eight threads busy, at a lower priority than writes, whoever
sends them. And while a node is down, the others encode all their subscriptions for it about three
times a second.
