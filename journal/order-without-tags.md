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

## What remains

On one node with 512 MB, 1,200 reads of 100 KB on 40 keys take 10 to 22 s, where they took 1 s, and writes
behind them time out. A batch of reads that is too large for its leader fails only after a second, and does
not say why. Even batches of six then fail while several are under way, so the rest take locks, and their
replies are logged. Going down to three reads did not help. Sending fewer batches at once was worse, and had
reads time out on five regions. The leader should answer as many reads as fit, and say so at once.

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
