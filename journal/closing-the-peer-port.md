# Closing the peer port, and a Rust library on the Redis port

## The problem

In 0.1.0 the Rust library ran the protocol's client inside the application, and spoke to leaders and
witnesses on the peer port. So any user could send raw locks, releases, sessions and witness
records, and the protocol had to survive liars. By a model-labelled count, 29 of that round's 59
security bugs came from this, and six more from protocol state in users' processes. One was still
open: [a writer could put `TIME` ahead](bugs/S650-a-writer-puts-time-ahead.md), and three attempts
to stop that had each broken an honest case.

The alternatives were to go on signing and screening, or to give the library a node's certificate,
which would put the cluster's keys on every game server. We closed the port instead. All that the
direct path saved was a hop within a region.

## What went

| Commit | Lines deleted | Lines added |
|---|---|---|
| Closing the port, with the new library and its tests | 2,509 | 2,363 |
| Deleting the defences | 1,855 | 200 |

That is the frames' validator, both lists of allowed commands, the bounds on decoded lists, the
checks of carried values, the salted digests in a witness's list, the quotas for gaps and for
sessions of the future, the question for the date, users and their budgets on the peer port, and the
simulator's intruder. No stored form changed.

Some things look like such defences, and stayed:

- `RetireSession` is in the logs of 0.1.0, and a gateway that does not know the cluster's time yet
  can still date a session in the future.
- `Request::is_well_formed` costs a few comparisons, and keeps a bug in one gateway from stopping
  every replica of a shard.
- The class of read-only users still travels from gateways to leaders.

## Repeating a pipeline without reordering it

This was the hard part. The old library had a session, in which a repeat kept its place. A client of
the Redis port has only tokens. Say that it has pipelined `SET k 1` and `SET k 2`, and loses the
connection. Our first idea was to send both again under their tokens. That is wrong: the node may
have refused the first and applied the second, and the repeat then leaves `k` at 1.

| Option | Why not |
|---|---|
| One command at a time for each tag | 500 increments would take 500 round trips, or 45 s. |
| Gather the waiting commands into one block | A caller's own tokens cannot share a block, and limits and errors differ there. |
| Repeat only the last, and answer `Unknown` for the rest | It is honest, but the old library saw a whole pipeline through a crash. |
| Have each write name the token before it, and the shard refuse it if that is unused | It is exact and needs no wait, but it adds a key to each pipelined write, a stored form and a rule for replay. |
| Fence each lost token by spending it on an error | That would spoil a caller's own token for good. |
| **Wait until the lost sends are dead, and ask which tokens are used** | Chosen. It costs nothing until a node fails, and needs one read, `ONCEUSED`. |

The price is a wait of `request_timeout_ms` and a second, for a tag that had a write in doubt behind
another command. A lone write is repeated at once. The wait rests on the rule that a send has a
deadline. It is why the default for giving up rose from 10 s to 30 s.

`crates/client/src/chain/` has this logic without IO. Its test runs 20,000 random schedules against
a model of a node that refuses, loses and delays sends.

## Smaller choices

- **No Redis library.** With the least features, redis-rs 1.8 brings 15 direct dependencies. It
  reads `*-1` and `$-1` alike, turns doubles into floats, and fails on a status that is not UTF-8.
  We needed only its parser, and the lab had one, which is now `crates/resp`.
- **`HELLO COMPACT`.** RESP3 cannot tell `Reply::Pairs` from an array, or a node's `TRYAGAIN` from
  one that a script returns after it has written. Old programs match on both. So the library gets
  each reply in the encoding that tokens already store, inside a bulk string.
- **`ONCE ... PX`.** Without it, `keeping_tokens_for` would silently have kept a token for less time
  than the program relied on.
- **A connection for each shard,** up to 16 a node. Replies come in order, so on a shared connection
  a shard that is electing a leader would hold up the others' answers.
- **Other regions' addresses in `INFO`.** `CLUSTER SLOTS` lists one region, and the old library
  outlived its only seed in a region of one node.

## Old against new

One program was built against each library, and run alternately, three times, against a lab of five
regions with one node each. The client was in us-east, whose floor is 90 ms. The old library ran
against 0.1.0, and the new one against its own commit without link-time optimisation. The machine's
32 cores had a load of 40 to 70 from other work, so the large times are noisy.

| Input | Old | New |
|---|---|---|
| One `INCR` at a time, median of 40 | 90.8, 90.8, 90.7 ms | 91.1, 91.1, 91.0 ms |
| 10,000 pipelined `INCR`s of one key | 188, 154, 172 ms | 331, 245, 259 ms |
| 200,000 `SET`s of 750 B from 4,000 tasks, by `call` | 7.6, 5.6, 5.5 s | 7.5, 6.7, 5.9 s |
| The client's processor time for those | 4.4, 5.5, 6.4 s | 3.3, 3.9, 4.1 s |
| The nodes' processor time for those | 20.7, 22.9, 26.4 s | 25.2, 28.6, 29.5 s |
| The same writes by `once` | 7.0, 5.9, 5.9 s | 6.2, 6.5, 6.9 s |
| The nodes' processor time for those | 24.5, 25.7, 27.6 s | 27.7, 29.2, 28.7 s |
| 60 values of 1 MiB, written and read (one run) | 0.67 s | 0.88 s |

A write stays at the floor, with 0.3 ms for the hop. The nodes now do the protocol client's work,
and keep a token for each `call`, which takes them 12% to 25% more processor time. The long pipeline
takes a second round trip, because a connection has at most 2 MiB unanswered.

We also ran 300 pipelines of numbered appends for 45 s on three regions of two nodes, while one node
near the client was killed, the other was paused, and their region was cut off. All 265,313 calls
succeeded, each applied once and in order. The slowest burst took 23 s.

## Review

We read each deleted defence for a way to reach it from the Redis port, and found none: every command
there is made by a constructor of `Command`, which chooses its own kind of key. `ONCE ... PX` with the
largest number kept its token. The released example compiles with only its comments changed.

A new test links six tags with scripts across shards while one node freezes and another crashes, and
checks each tag's order against what each call was told. It found nothing.
