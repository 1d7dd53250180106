# Three wrong answers around ONCE tokens

A review reproduced all three at a102b47.

## A backup passed `--check` and could not be restored

**Cause.** A token keeps its whole reply, up to 8 MiB, in one cell. The restore tool sent cells
through the Redis port, where a request may have 4 MiB. A comment said that the largest cell fits,
which was true only of users' values (1 MiB).

**Why no check saw it.** Every backup in the tests had small replies, and `--check` knew nothing of
the limit.

**Fix.** A long request now goes to the node in parts, and the node puts it together. The bound on
that is taken from the bound on a record of the file, so whatever can be read can be sent. The
file's format is unchanged, so older backups restore too. Two other ways lost. Raising the gateway's
limit for administrators raises it for everyone in a cluster with no users. Writing the cell in
pieces through the log leaves half a token behind if a piece is repeated late.

**Test.** `a_backup_restores_a_token_whose_reply_is_larger_than_any_request`. Before the fix, the
restore gave up after two minutes.

## A repeat across shards was told "nothing was changed"

**Cause.** The coordinator refuses a transaction that must carry over 4 MiB between shards, and it
did so before any step had looked at the token. A first send that made its own keys too large was
applied, and its repeat was refused. The other way round, a refusal left no trace, so a repeat could
apply what had been reported as not done.

**Why no check saw it.** The simulator's values are a few bytes, and the one test of this limit had
no token.

**Fix.** The coordinator no longer answers a request that has a token by itself. Every refusal
passes through one function, which sends the error to the token's shard. That answers the first
reply, and makes the error the first reply if there was none, as limits within one shard always did.
The limits that a gateway checks before sending depend on the request alone, not on the data.

**Test.** `a_repeat_gets_the_first_reply_whatever_the_limits_say_by_then`, which failed before the
fix.

## A replay was given another clock than the first run

**Cause.** A token, and the watch mark of an absent key, were kept until the later of the gateway's
and the leader's clocks plus ten minutes. So the leader's clock was in the effects. A replay used
the earlier of the two clocks, because it must not expire a key that the first run saw. With a
gateway eleven minutes slow, the replayed token or mark was overdue at once: a repeat applied again,
and an acknowledged EXEC behind the WATCH was refused.

**Why no check saw it.** The simulator's tokens lasted a day, "beyond the reach of any clock fault".
Its check of WATCH excused a lapse when clocks were far apart. And nothing compared a replay with
its first run, so a difference showed only if a later request hit it.

**Options.**

| | |
|---|---|
| Give the replay the new leader's clock for these two times | The effects still differ, a lock's reply carries them, and a leader whose clock leaps still drops tokens early |
| Use the gateway's clock alone | Replays agree, but a slow gateway's tokens die at once |
| Deny the fast path when the two clocks are far apart | A replay cannot know what the first leader's clock said |
| **Put no time in the effects** | Chosen |

**Fix.** A command says only how long the thing is to be kept. The leader files a timer for it by
the shard's *age*, which leaders advance by their monotonic clocks and pass on in the log. No
command reads a timer, so the leader's clock now decides one thing about a run: whether an overdue
key is removed first. A fast write meets no key that is overdue by its own clock, and a replay uses
no later one. As a side effect, no wall clock can shorten a token's life any more. A restore starts
each timer afresh.

**Checks.** The simulator compares the reply and effects of every replay with those of a first run
that could have been acknowledged (`ReplayAgrees`). Its tokens last five minutes, its clocks leap by
up to five hours, and the excuse for WATCH is gone. Before the fix, 67 of the first 1,500 schedules
failed (58 `ReplayAgrees`, 9 `AtMostOnce`), as did the three tests in
`crates/sim/tests/wrong_clocks.rs` and the scenario `replay_does_not_cut_a_token_short`. The breaks
are `ReplayByOwnClock` and `AgeByWallClock`.

**One more that the new check found** (about one schedule in 1,500, once the simulator drew tiny
bounds). A leader whose log is half full answers a long pipelined read with TRYAGAIN, and that
answer could complete by the fast path, while a replay gave the value. No client could be harmed,
since a read has no effect, but the rule is simpler with no exception: that answer now waits for the
log.
