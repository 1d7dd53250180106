# Writes behind locks, and their deadlines

## The problem

Step 4 of [trades.md](trades.md) lets a write take the fast path beneath a lock, or just after its
release. A new leader then cannot drop a record that meets a lock, and replays it after the release.
So the write takes effect after the lock's holder, whenever that is decided. If that is past the
write's deadline, the holder sees later writes and misses this one
([W3640](bugs/W3640-replay-behind-a-lock-is-late-for-its-holder.md)).

We first thought that this needs gateways with different timeouts, as the seed had. It does not. A
write that is a second older than the trade, and slow to reach its witnesses, is enough.

## The options

| Option | Result |
|---|---|
| Undo step 4: a write beneath a lock is ordered, and one after a release waits for its commit. A replay drops whatever meets a lock. | It would delete about 350 lines, and end [H2002](bugs/H2002-dead-shard-holds-up-a-recovery.md) too. But plain writes leave the floor, as below. Its rules are in [the patch](writes-behind-locks-never-fast.patch), without the deletions and without a gate for upgrades. |
| The release says when its attempt was decided, and the replay drops the write if that was after its deadline. | The two times are on different leaders' clocks, and an error either way loses a write or keeps the bug. Not built. |
| A write behind a lock is fast only if its deadline is later than the holder's. | Both are ten seconds after their sends, so that fails for every write that is older than the trade. Not built. |
| Give attempts a fixed life, and have the replay drop writes on their keys that end within it. | It needs a second cutoff in the state, and a third rule for writes that only follow such a write. Not built. |
| **An attempt states its life, its decision is overdue at the end of it, and its locks are logged under a cutoff beyond it.** | Chosen. The replay is unchanged, and no form is new. |

The last is free because of a coincidence that we had overlooked. For the sake of reads, the cutoff
is already five eighths of the timeout ahead or more, and a lock resolver gives an attempt under 3 s.
So the life is those five eighths, 6.2 s by default. It moves the cutoff only while the log lags, or
if the gateway has a longer timeout than the leader.

The life is in seven spare bits of the attempt's id, as its square root in milliseconds. A field of
the lock would have needed a new form, and a new leader could not have learnt it from the ledger. That
leader needs it, since a write of its own term can stall on a lock that it has inherited.

## In simulated time

`cargo run --profile sim -p onetrip-sim --example market`. Each figure is plain writes' p99 over the
floor in the worst region, in ms, from one seed. The second counts the wait for earlier replies on the
connection. Trades' worst p99 differed by 15 ms at most.

| Design | 5%, lab | 5%, lab, leaders apart | 5%, skewed | 50%, lab | 50%, skewed |
|---|---|---|---|---|---|
| 0.5.0 | 1, 36 | 1 | 34 | 79, 93 | 87, 112 |
| A stated life | 1, 36 | 1 | 34 | 79, 93 | 87, 112 |
| Only: a write beneath a lock is ordered | 1, 36 | 1 | 38 | 79, 95 | 87, 111 |
| Only: a write after a release waits for its commit | 47, 81 | 30 | 55 | 131, 148 | 138, 176 |
| Both, which undoes step 4 | 49, 81 | 30 | 55 | 131, 148 | 138, 176 |

We had expected 29 ms for the last, from the measurement before staged decisions. Nearly all of it is the
wait after a release. That is also why H2002 has no cheap fix: a write that completes in one trip after a
release rests on a decision that only the other shard has made durable.

## What it costs

A decision that is sent after its locks has its attempt's deadline, which the deciding shard's cutoff has
usually reached. So it completes by the ordered path, as early decisions always did. That concerns
commands with over 64 keys, and the fallback. In a quiet market with `--unassisted`, the median rose by
up to 11 ms, and p99 by up to 49 ms.

A longer life for those attempts would not help, since their locks would move every shard's cutoff just
as far.

Five eighths of a short timeout is too little for an attempt that waits. We first gave more only to those
that take their steps one by one. With a timeout of 1 s, half of the contended trades on real processes then
failed, where 0.5.0 failed one in forty. So a repeated attempt, or one that locks a busy key, also gets 2 s if
the timeout allows. With a timeout under 3.2 s, its locks can close the fast path for a moment. These are the
failures in 16 runs of `--example contention` with the timeout changed, of 3,000 to 4,900 sends:

| Who gets 2 s | 1 s, 4 clients | 1.5 s, 4 clients | 2 s, 10 clients |
|---|---|---|---|
| No life at all, as in 0.5.0 | 496 | 20 | 302 |
| Only those that go step by step | 1,698 | 264 | 1,507 |
| Also repeats, and those on a key where one has given way | 1,293 | 130 | 849 |
| **Also repeats, and those that lock a busy key** | 708 | 36 | 391 |
| Also repeats, and those with any busy key, which includes every deposit into a bank | 559 | 27 | 271 |

At 3 s none of the variants that we ran there failed more than once.

With `local_reads`, a leader refuses a write 1.6 s before its deadline, so the life includes that.

## The checks

`crates/model/src/transaction/stalled.rs` holds in 3.1 million states, and in 25.6 million with two more
ticks. It needs each of the three rules. So do the scenarios `late_decision_passes_no_overdue_write`,
`cutoff_outlasts_a_lock` and `cutoff_outlasts_an_inherited_lock`.
