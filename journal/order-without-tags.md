# Order without tags

## The problem

Only commands that shared a tag kept their order. A game that comes from one plain Redis has no tags, and
relies on the order of its whole connection. Its unlock overtook its gift in 19 tries of 30, with no fault,
so the next server found the lock free and the sword still in the bag.

Now a command with a key that has no tag keeps its place among all of its connection's commands. The same
program shows 0 tries of 30.

## The options

| Option | Why not |
|---|---|
| Wait for each command's answer. | A pipeline takes a round trip for each command. |
| Put all untagged keys in one shard. | One thread would serve the whole game, and stored keys would have to move. |
| Make one block of a pipeline, as `BATCH` does with a group. | A block has one token, one set of watches and one limit. `ONCE`, `MULTI` and a failing script would each need a rule. |
| Have each shard's leader wait for the leader of the command before. | It takes no locks, so it would be the best under contention. But it is a new protocol, with its own recovery. It was not tried. |
| Give the commands to the coordinator as a *chain* of jobs. | Chosen. A decision already ran many requests in order, each with its own token, limits and errors. |

The gateway's planner (`gateway/src/order/`) has no IO. It holds an ordered command until all before it are
answered, and releases what has gathered. A lone command and those on one key stay plain commands.
Commands behind the last untagged one are left out of the chain, so that they stay independent.

Waiting for an `UNKNOWN` is enough, since that is answered only past the deadline.

## Batches

Every send of a batch must put each write under the same token. But sends may go by different orders, since
the setting can change between them, and so can the version. And groups are interleaved, as in `SET a`,
`SET b`, `EXPIRE a`, so they cannot run one after another.

| Option | Why not |
|---|---|
| The client states the order. | Old packages and hand-written batches would have none. |
| Go by the batch's age. | A send that was held up guesses wrong, unless the margin is a token's whole life. |
| Run a round's groups in one decision, all or none. | A round that is too large still needs another way. |
| Force the division that 0.5.0 already has. | Chosen. |

A *guard* stores an error under the token of each block that a group can be divided into. Any send, of
either release, then runs the members one by one under the same tokens. This needs no clock and no new form.
It costs a round trip and a write for each repeated key. A first send could skip the wait if a decision
stopped at a used token, which has not been built.

## What went wrong on the way

- Scripts on 300 large sorted sets learned what they lacked one a round trip. A decision now finds out what
  all the later ones lack. Then those values travelled whole, and were too large: 6.5 s. With only the
  named parts it is 1.5 s, against 0.16 s without order.
- A session refused a chain's steps because one earlier step had filled its room. Chains are now slowed down
  in the gateway, and have their own room in the coordinator.
- Commands on one key that had gathered were released at once, and overfilled their shard.
- Giving a bulk load 2 MiB, where a shard's room was 0.8 MiB, was a wrong guess. The deciding leader could not
  hold so many waiting decisions, and with eight loaders 2,005 writes timed out in one run of four.
  A whole shard's room is now the most.
- A chain was sized by room alone, so loads of costly commands timed out with no fault: 1,489 of 20,000 wide
  `ZADD`s on keys of their own. A connection's chains now begin at about 550 small commands, and then follow
  what took a tenth of the timeout. None of those fails now. A pipeline of 1,000 writes pays with a second
  chain, 381 ms in place of 200.
- On a starved machine, eight loaders timed out once each got under about 800 writes a second, with or without
  an earlier form of that limit. We infer that a command then waits too long in its socket.
- `ONCEUSED` between writes went alone, so a batch of 300 such pairs timed out. A decision now answers it.
- 10,000 `ZADD`s that alternated between two sets had 3,868 refused, on five regions. A decision ended after
  about 120, and attempts that lock the same key cannot overlap. A pipeline's decision now does four times the
  work, and a chain ends after 1,024 returns to a key: none refused, in 7.4 s against 2.8 s on 0.5.0. The two
  were not measured apart. Scripts get no more work, since they share the decision's 50 ms.
- Two loads on two sorted sets are still refused on five regions: 8,000 scripts run at 290 a second, and 1,000
  `ZADD`s of 100 members at 50. What their socket has already taken then grows older than the timeout, however
  short the chains. 0.5.0 ran each in about a second. Attempts on the same keys would have to overlap.
- A decision stopped at each key whose life had run out on the way. So 100 pairs of `SET k 1 PX 50` and `GET k`
  from afar took 10 s, with 102 refused. It now deletes such a key itself, if it is a short string: 0.1 s.
  Other types still cost a round trip each, since their cells may not be at hand.
- The simulator found that a read could get `TRYAGAIN` while a write that depended on it ran.

## What it costs

[The changelog](../CHANGELOG.md#the-cost-of-order) has the figures. They are from five regions on one machine,
with 32 shards, 1 GB a node, the leaders in us-east and the client in eu. The machine was heavily loaded by
other work, which affects the bulk loads but hardly the times of small pipelines.

A shared connection pays about twice the latency, since a command waits for the chain ahead of it. Chains in
several regions that want the same keys take turns at their locks, and each turn takes two commits. That is
the largest cost. One gateway merges its waiting chains into one attempt, but leaders do not merge those of
several gateways.

Large values are slow too, since they travel to the deciding shard and into its log.

## Long reads

A pipeline of 1,200 reads of 100 KB took 10 to 50 s on one node of 512 MB, where it had taken 1 s. Going down
to batches of three did not help, and nor did sending fewer batches at once. There were three causes.

1. **A batch's size went by its count.** A leader fetched 512 values, answered a megabyte or nothing, and did
   not say why. It now says `TooLarge`, the next read goes alone to show a size, and batches follow the mean
   of their connection's replies. They grow fivefold at most, since 400 short replies before the long ones
   would otherwise cost 400 failures. Limiting each shard's peek to its share was not built, since one large value
   among small ones would then fail a batch that fits.
2. **The values were dropped on their way.** They all go to one worker, whose queue held 0.7 MB, and the
   reading then waited for its timeout. A plain `MGET` across shards met that too. The workers now share some
   room for the recovery lane.
3. **A batch could not follow another** unless it had a key in the shard by whose instants that one went.
   Its leader took it for malformed, and the rest of the chain took locks. A peek may now have no key.

These are single runs on a machine with a load of 60 to 90. Each column has the changes before it too.

| Seconds | Before | 1 | 2 | 3 |
|---|---|---|---|---|
| One node: 1,200 reads of 100 KB on 40 keys | 51, half refused | 54, half refused | 13 | 3.0 |
| 600 such reads of different keys | 20, most refused | 20, most refused | 14 | 1.7 |
| 120 reads of 1 MB | 10, half refused | 0.65 | 0.76 | 1.3 |
| Five regions, from eu: 300 reads of 100 KB | 8.3 | 8.0 | 6.4 | 2.5 |
| 30 reads of 1 MB | 9.2 | 4.6 | | 4.9 |

Five mixtures of short and long values took 1.2 to 3.5 s on five regions, from 4.1 to 15.5 s.
A value of over half a megabyte is still read alone, in a round trip of its own.

## Waste that a profile and a loop found

These are from one node on four or six cores, of which other work took about half. No build had link-time
optimisation. "Side by side" means two labs at once on the same cores, since like runs in turn differed by 40%.

**A pipeline that kept rewriting the same keys stalled until the next whole second.** A shard refuses to lock a key
that twelve decisions have lately changed, so that the client moves its home there. But a contended chain's home is
its lowest shard, whatever it hears. So it asked again and again, until the key's count was halved. Such a home now
counts as certain. We found this by chance, while looking for an input that hangs a connection.

| Side by side, one run each | Before | After |
|---|---|---|
| 40 pipelines of the same four `SET`s: in all, and the slowest | 4,492 and 996 ms | 63 and 8 ms |
| `redis-benchmark -c 8 -P 4 -t set -r 200`: `SET`s a second, and p99 | 1,073 and 846 ms | 6,479 and 28 ms |
| Five regions, each with `-c 2 -P 50 -r 1000`: the regions' medians | 1,313 to 1,453 ms | 1,365 to 1,404 ms |

So the cost of shared keys across regions has another cause, which is the five gateways' turns of two commits each.
The home of a crowd of plain transactions is chosen by a like rule (`transaction/crowds.rs`). We did not try to stall it.

**A long chain did some work once for each shard.** Its deciding leader decoded all the requests again whenever a
lock was granted, which was 11% of the samples of `redis-cli --pipe`, and is now 2.4%. The coordinator also looked
through them all for each shard's tokens, for 3.6%. The two were timed only together.

| Side by side, three runs | Before | After |
|---|---|---|
| `redis-cli --pipe` of 80,000 `SET`s, seconds | 3.4, 3.0, 2.8 | 2.5, 2.4, 2.4 |
| Its processor time, µs a `SET` | 56, 49, 50 | 43, 41, 42 |
| `redis-benchmark -P 16 -t set -r 1000000`, µs a `SET` | 88, 100, 90 | 125, 97, 81 |

**Short pipelines on many keys still run at about a third of the rate of tagged ones.** In one run `-P 16` gave
15,800 `SET`s and 27,600 `GET`s a second, against 54,200 and 113,000 with tags. Sixteen keys lie in about thirteen
shards, each of which gets a lock and two releases. The profile of that is flat.

We tried putting the chains that reach the coordinator together into one attempt, of up to 256 commands.

| `SET`s a second, two alternate runs | Apart | Together |
|---|---|---|
| `-P 16 -r 1000000` | 25,500; 20,700 | 39,200; 30,600 |
| `-P 4 -r 1000000` | 14,600; 16,000 | 16,700; 17,800 |
| `-P 4 -r 10000` | 13,600; 15,000 | 18,900; 11,300 |

It was not kept. An attempt of 256 keys meets another gateway's lock sixteen times as often as one of 16, and
across regions each meeting would cost all its connections a commit or two. One stopped shard would hold them all up
too. It may pay where commits are quick, but would need a rule for telling so. The prototype also crashed, since it
looked at a chain that its unfinished attempt had already taken along.

## What remains

Large writes move at about 2 MB a second from eu, and 20 on one node. Their values go to the deciding shard,
which takes one shard's room in two round trips. They would have to wait in their own shards instead.

Of 1,000 `ZADD`s of 100 members on two sets, about 100 still time out on five regions.

## Stale reads

After `READONLY ms`, a chain of reads is answered as of one instant, or else goes to the leaders. A later
chain may still see an older state of another shard, as any stale read may. Forbidding that would send a busy
reader to the leaders for good, since each of their answers is newer than the region's data.

## A divided group that never ended

A repeat sent every enclosing block of a divided group again to learn its error, and a block across shards is
no quicker for having a used token. It now asks the token first. The pipeline that never ended, with 500
reads of bitmaps of 1 MB, then took 89 s on the loaded machine. Running the members as a chain would be
worse, since each decision would carry the bitmaps again.
