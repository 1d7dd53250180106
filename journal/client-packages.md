# Client packages, and BATCH

## The problem

With redis-py set up as our own guide said, a node's crash paid 28 to 37 of 50 busy players twice,
with no error. Libraries send a command again after a lost connection, and none sends `ONCE`. Code
that is handed a client, such as a rate limiter, cannot be taught to.

## The options

**A token on each write, in the client.** This was the first plan, and it is wrong for pipelines. If
`SET a 1` is refused and the `SET a 2` behind it runs, repeating the first leaves 1, and both report
success. After a lost connection the client cannot even tell that this has happened. Each package
would also need a table of which commands write.

**One write at a time for each tag.** This is right, but a player's pipeline of ten writes takes ten
round trips, and each of four packages needs the position of every command's keys.

**The whole pipeline as one block.** It needs no keys, but a bulk load becomes one transaction over
all shards, and meets the limits of one request.

**A token that names its predecessor,** so that a write runs only if that token exists. It keeps one
token for each command and never waits. But it changes what a command is, for the leader and for
replay, and the predecessor's token may be in another shard. It was only argued.

**Blocks by tag, made by the gateway.** This was chosen. The client puts `BATCH token count` before
what it would have sent anyway, and sends the same bytes again until all is answered. The logic is
written once, and the protocol between nodes is untouched. Only ioredis still needs keys, because it
has several batches under way on one connection.

## What went wrong on the way

- The groups must be the same in every send. The first draft ended a round whenever a command had to
  wait, and whether it had to depended on timing. Waiting now changes no group.
- An `EVALSHA` that got `NOSCRIPT` spent no token. Its caller sends `EVAL`, and a repeat of the batch
  for another command's sake could then find the script and run it again. In a batch it now spends
  the token.
- We guessed that a block's limits would not matter. The first real library that we tried,
  redis-rank, sent several heavy scripts on one key in one turn, and together they were over the limit
  on work. Running them one at a time then took over a minute, since there were 1,200. A block that
  fails as a whole is now halved.
- A repeat of a block under `WATCH` has lost its watch, and would run unguarded. `LOSTWATCH` gives it
  a watch that must fail, so it gets its token's reply or is aborted.

## What it costs

These are milliseconds from us-east on five regions, where the floor is 90, with redis-py. Each cell
has three alternate runs on a crowded machine.

| | Plain | With the package |
|---|---|---|
| `INCR` | 96, 91, 91 | 93, 92, 92 |
| `GET` | 91, 91, 91 | 92, 92, 92 |
| `SET` of 500 kB | 104, 97, 97 | 97, 99, 95 |
| A pipeline of 10 `SET`s on one tag | 97, 95, 92 | 92, 93, 93 |
| 5,000 on one tag | 285, 216, 312 | 663, 662, 617 |
| 20,000 on 400 tags | 1,118, 855, 825 | 950, 914, 901 |
| 20,000 on as many tags | 1,624, 927, 995 | 1,332, 1,217, 1,110 |
| 20,000 `GET`s | 529, 561, 648 | 848, 853, 1,008 |

The worst gap is a long pipeline on one tag, which takes a round trip for each 1,024 commands. Reads
beyond a round of 8,192 take tokens, since the gateway cannot know that no write will follow. The
other three packages were not timed.

## Review

We ran about 80 ordinary uses through each plain library and its package, and compared the results.
Then 48 players checked every reply of their pipelines, scripts and blocks while nodes were killed,
paused for 18 s, cut off and stopped. No reply was wrong there. The case at the top of this page paid
nobody twice, and showed no error. These were the faults:

- **Groups differed between two sends.** A round's size counted the source of each `EVALSHA`, which
  one send may know and another not. A script now counts as it was sent, plus 1 KiB. A block that is
  then too large asks its token, since the other send may have run. The price is that a round can
  hold a thousand sources, so scripts of 30 kB can overload a shard until the repeat.
- **redis-py gave one command another's reply,** after a pipeline with a value that it could not
  decode. It also ran a block unguarded if a cancelled command had ended its `WATCH`, and waited out
  an outage eleven times.
- **A script's `UNKNOWN_ITEM` was repeated for a minute,** and then reported as a node's `UNKNOWN`.
- **Reads of one tag could swap.** Those at the end of a batch run singly, with no token. If only the
  first failed, its repeat saw a later state than the second had. Those behind it now fail with it.
- **Long pipelines did not finish.** The packages gave up after a minute although replies were
  coming. And a repeat of a halved group went through all its blocks again, so 400 heavy scripts on
  one key had not finished after 130 s. The halves are now a fixed tree, of which a repeat skips the
  answered parts. That takes up to twice the round trips, and those scripts took 75 s.

Some pipelines take a round trip for each step. On three regions, 300 blocks on one tag took 31 s,
where plain redis-py took 0.1 s. It was the same for 300 commands under the application's own `ONCE`,
and 46 s against 0.6 s for 300 times `SET a`, `SET b` and `MGET a b` on fresh keys. Merging the groups
that a command links would cure the last. We did not, since with ioredis one caller's `MGET` would
then turn other callers' writes into one transaction across shards.

The examples had tests that an order which was once `UNKNOWN` does not end as `TRYAGAIN`, or with the
error of a full node. The packages' test lacked those cases, and now has them.

## Keys without a tag, in 0.6.0

Such a key now keeps its place among all of a connection's commands. The Python, Go and Java packages have
one batch under way at a time, and needed no change. The other two share connections.

- **ioredis** counts such a key as having every tag. The calls that gather behind a batch go out as the next,
  so a call takes at most one more round trip. Two reads do not overlap either, since a repeat of the first
  could show a later state than the second.
- **The Rust client** puts such a call, and all behind it, into one chain that follows the pipeline's earlier
  ones. On a connection that keeps the order, unrelated pipelines would hold each other up, and a lone write
  would take two round trips. So its usual connections say `CLIENT ORDER TAG`, and only a chain with several
  keys takes an ordered one. A chain that has begun on one key is followed by a new one, which costs a round
  trip. Sending `BATCH` would also have stopped a refused call's followers, but means another client.
