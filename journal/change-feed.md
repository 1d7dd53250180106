# The change feed

Consumers need committed changes, each key's in order, from the consumer's own region, with none
skipped across failovers and moves, and at no cost while nobody reads them.
[docs/feed.md](../docs/feed.md) says what was built. This says why.

## Where the changes come from

These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Leaders write each change to a hidden key as well | Every value would be logged, sent and stored twice, and deleted later, whether or not anybody reads it. |
| Each replica writes changes to files of its own as it applies them | It needs a second log with its own recovery, checksums and transfer, and doubles what the disk is given. |
| The reader compares each effect with the stored value | The store has moved on by then, so a consumer that is behind has nothing to compare with. |
| **Read the shards' logs, and have leaders note what an effect means where it is not plain** | The entries exist already, and are alike on every replica, so a cursor is just their indexes. |

Effects are blind writes of cells, and a lock rewrites a string's header just as SET does. So
`Slot::flush` puts a *note* around any effects other than a plain `set` or `hset`. All the writes of
the reference workload are plain. A note is the deletion of a cell that never exists, 20 bytes for
the pair, which spared us a new entry format and any change to recovery.

The price is that the feed shows results. Transactions across shards that are decided in one batch
write a busy key once, so a guild's bank shows one new balance for many deposits. Splitting that
would mean logging every value in between, which is what batching them saves.

## What "now" means

A follower's commit index is the obvious end for a run without `--follow`, and it is wrong twice. A
write on the fast path is acknowledged before it is committed anywhere, and a trade before its other
shards have written their halves. So `FEED NOW` waits for the locks that it finds, and then has each
leader commit an empty entry. The leader's last index alone would not do: if that leader fails, its
successor logs the same writes at other indexes.

## Retention

Keeping the log always would slow every cluster's restarts and stop log files from being reused. But
a cursor is good only for the retention time after it was given out, so the log need be kept only if
the feed was used within that time. Nodes gossip that one timestamp.

We considered keeping the log only from each consumer's last cursor, which costs nothing while
consumers keep up. It needs consumers to have names and the cluster to remember them, and a cursor
that was copied or saved long ago would then be good for a time that nobody could state.

Replicas know nothing of retention. They compact as before, and the log's writer carries that out
only as far as a *hold*. So the protocol, the simulator and the model did not change.

A replica that is made from a snapshot has no older log. Asking another region covers one move, but
not adding a node to every region, nor a cluster of one region. So a snapshot now carries the held
entries, which makes a move or a repair that much longer while the feed is in use.

At first the feed kept its log only while a sixteenth of the disk was free, as is done for a node
that is away. Its test then failed on a 252 GB disk with 14 GB free and a store of 3 MB. That
reserve is for compactions, so for the feed it is now no larger than the store.

Keeping the log also needed two changes to purging, which a reading of raft-engine suggested and a
test confirmed for the first. After a restart the held entries counted as nothing, so ten purges
came within five seconds and the tenth copied them. And freed witness records brought purges on,
though they free no file while entries are held beside them.

One node with `log_mb = 64` and `feed_log_mb = 400`, at 10,000 writes/s for 100 s with a consumer
following: the log grew by 11 MB/s and was kept for 37 to 39 s. Its folder swung between 430 and 560
MB, after one peak of 718 MB that followed the creation of the players. About 2 MB were copied.

## At 50,000 writes a second

The target is a feed that is under a second behind, and moves players' p99 by under 2 ms. **Neither
has been shown.** The only machine at hand was a virtual one whose host was short of cores, so that
the lab's own proxies ran up to 28 ms late. All runs had a RAM disk, and ran under
`scripts/on-awake-cores`.

`onetrip-lab experiment feed --seconds 6`, on 16 cores, ran out of time in its last read-back,
before it gave the delays. In its four runs the worst region's p99 was 118 ms over the floor with no
consumer, 90 and 16 with one, and 129 with none again. The server's CPU for a write was 201, 203,
205 and 212 µs, so reading costs less than those runs differ by.

We then wrote `feed-turns`, in which consumers come and go on one cluster, in the hope that the
noise would fall on all alike. It was still tens of times the target. A change's delay counts from
the sending of its write in sa, so it includes the write's own latency.

| Awake cores | Stolen time | Players' p99 with no consumer, ms over the floor | Its change with one, ms | A change's delay read in us-east: p50, most, ms | Read in sa |
|---|---|---|---|---|---|
| 16, which were full | 6% of the machine | 107 to 170 | -49 to +50 | 284, 1,390 | 323, 892 |
| 26 | 34% | 196 to 247 | -50 to +261 | 372, 1,098 | 460, 1,949 |

One consumer kept up in both, at about 27 MB of JSON a second. In the second run, all five regions'
p99 was over 100 ms higher while the feed was read in sa. The first run did not show that, so it may
be the host's doing, but it is the first thing to look for on a steady machine.

## On a quiet machine

On 32 cores with a RAM disk and nothing else running, three runs each at 22cadea:

| `onetrip-lab experiment` | Result |
|---|---|
| `feed-turns`, at 50,000 writes/s | A change reached the consumer 274 to 354 ms after its write was sent, at most. Players' p99 rose by 1.7 ms at most. |
| `feed`, whose consumer also reads the players' creation | The median was 195 to 299 ms, but the most was 1.1 to 2.2 s. We take that for the backlog of the creation, which writes much faster than the load. p99 rose by 2.5 ms at most. |
| `leaderboard`, 5,000 ZINCRBYs a second on a million members | p99 was 3.6 to 4.1 ms over a round trip and a hop. |
| `leaderboard-cost` | ZADD, ZRANK and a top hundred each took under 1 ms of the server's time. A top hundred took 256 to 337 µs. |

The rise of 100 ms while sa read the feed did not recur.

## The check can fail

Each round of `onetrip-lab check` builds two copies from a backup and the feed, and compares them
with the store. We put four bugs into the server, one at a time, and ran `onetrip-lab check --seed 1
--seconds 60 --teams 24 --background 500 --set shards=8`. Each was reported as `BROKEN Feed`:

- one log entry in 500 is skipped;
- entries are given out before they are committed;
- a backup's cursor is five entries late;
- `hdel` is left out.

## Times and transactions

A studio could not fill a ledger, since nothing joined the halves of a trade. An entry's effects are one
list, and did not say which request had made them.

| Option | Why not, or why |
|---|---|
| A note before each request's effects | A note is a deletion, so every write would cost the leader's tail and five stores one more cell. |
| A mark in the list of effects | The abridging of entries and the leader's index both take that list apart, and would have to carry it. |
| Marks only while somebody reads the feed | The first changes after a cursor would lack them, until the leaders had heard. |
| **An operation that counts the effects since the last one** | Operations travel unchanged, and replicas pass over this one. It takes four bytes, and 24 for a transaction across shards. |

A transaction across shards is named after its attempt, which its decision and its releases all carry. Any other
is named after its first change's position, which costs no byte. The time is the leader's date as it logs. The
attempt's birth would be the same in both halves, but a request can join a batch seconds after that. We did not
store the decision's date in its record, since three stored forms would have changed for a difference of one round trip.

`MATCH` filters at the node that reads the log, so that a ledger of wallets is not sent everybody's saved games.
