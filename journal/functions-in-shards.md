# Functions in the shards

## The problem

In 0.5.0 each gateway kept a copy of the libraries for 2 s, and pasted a library into each call. A change
waited until no copy could be in use, so its answer was right. But until then one node ran the new code
and [another the old](bugs/W3603-old-code-runs-after-the-new.md). The copies had also needed a shorter
deadline for calls, a question to all nodes, and a wait behind every change and every missing function.
None of that was in the simulator, since it was all in the gateway.

## The options

Only the last was built, so the others have no numbers.

- **A version in each call, which leaders check.** A refused call would fall behind its pipeline's later
  commands, and leaders would still have to learn of a version at one instant.
- **The libraries in the decision's record,** which is how a transaction's changes travel. The record has
  one change for each shard, so 512 KiB would become 128 MiB with 256 shards. The shards would also
  stay locked while all that was sent.
- **One lock for all changes.** [Flushes](flushdb.md) tried that, and took 9 s to get past one another. A
  fleet of game servers that all load the next version as they start would do the same.
- **Offer first, and then switch.** Each shard is sent the new libraries as a plain write, under a name
  made of their number and digest. The transaction carries only that name. The offers also find a shard
  that does not serve before any other is locked, for which a flush needs a question of its own.

## The rules

The locks and their rules are those of a flush. These are new. `crates/model/src/functions.rs` has all but
the last two: 1.3 million states with two changes, two calls and two elections.

| Rule | Break in the model or the simulator | Scenario |
|---|---|---|
| No call runs in a locked shard, even one with no keys | `CallRunsInLockedShard`, `CallIgnoresShardLock` | `call_without_keys_waits_for_a_change_of_functions` |
| All changes are decided in one shard | `DecidedAnywhere` | `changes_of_functions_compete` |
| The decision switches its own shard at once | `DecisionDoesNotSwitch` | The same |
| A release switches only to a later edition | `ReleaseSwitchesBack` | |
| With one shard, nothing is fast until the switch is committed | `FastBehindSwitch` | `call_behind_a_change_of_functions_is_not_fast` |
| Nor does a lease's holder read until then | `LocalReadIgnoresSwitch` | `local_read_and_a_change_of_functions` |

The simulator needed no new judge. With `--functions`, each change appends its number to a list in the
function's code, and the function returns that list. So the functions are one more ledger, and the check
of strict serializability orders every call among the changes and the data. Random schedules noticed
`ShardLockIgnored`, `CallIgnoresShardLock`, `FastBehindSwitch` and `FastBehindShardLock` within 200 seeds.
They missed `FlushBeforeReplay` in 500, which `change_of_functions_waits_for_replay` catches. They also
missed `FlushIgnoresLocks`, and a change may not need that rule, since a call runs whole at its decision.

A read without locks runs in no shard, and later than its instant. We first meant its leader to check that
its own edition had not changed meanwhile. But a deposed leader can pass that check, and a stale read has
no leader at all. So such a read peeks at its function along with its keys.

Each thread keeps the last edition decoded. A call reads one cell of 24 bytes, and costs the same steps as
its pasted script did.

## The cost

Five regions on one machine, with the leaders in us-east, where a write takes 94 ms. Each change was made
three times with a library of 2 kB, beside eight writers in us-east. Others took about 90% of the six cores,
but these times are mostly the links'. All are in milliseconds.

| | 0.5.0, 32 shards | Now | 0.5.0, 256 shards | Now |
|---|---|---|---|---|
| A call from us-east, median | 93 | 94 | 92 | 95 |
| A call from asia, median | 154 | 153 | 153 | 152 |
| One from asia after 2.5 s without any | 305 | 155 | 304 | 151 |
| A change from us-east | 2,537 to 2,539 | 832 to 934 | 2,536 to 2,980 | 851 to 955 |
| A change from asia | 2,718 to 2,721 | 812 to 831 | 2,717 to 2,721 | 819 to 840 |
| A change of 250 kB from us-east | 2,552 to 2,557 | 1,055 to 1,217 | 2,545 to 2,552 | 2,231 to 2,400 |
| An unchanged load from us-east | 2,446 | 371 | 2,444 | 364 |
| The slowest write during each change | 96 to 107 | 412 to 513 | 102 to 544 | 419 to 520 |

So the pause is 0.3 to 0.4 s, and grows neither with the shards nor with the library. Only one change of an
edition can win, so a node tries one at a time.

When the leaders' node was also the changer's, and was killed or paused in the middle of a change, writes
stopped for 1.7 to 2.2 s. If only the changer's node dies, its locks last as long as a flush's.

The fault check changes its functions without a break, which would now keep the shards locked for much of
the time. So it rests for the 2 s that a change used to take. Nor does it stall the log during a change,
since it must see writes complete in a stall.

A gateway no longer knows which functions have `no-writes`, so every `FCALL` is a write. Nor can it guess
from a library's text which fields a read across shards will need, so that may take one more try.

## The move

Nodes hear of the finalizing at different times, so the old key says how far the move has got, in a byte
that is appended to it. It is sealed, copied into the shards, and left for the old copies to run out. Calls
go on throughout, and a change waits for the end. A restore merges the libraries in the tool, and writes the
same cells to every shard. If each shard merged them itself, a restore that broke off and was followed by
another would leave the shards different.

We missed that the token of a lone call of 0.4.0 covers its library's text. The test of that release's backup
found it, and a shard now works out that fingerprint too if no other fits. We also missed that a stale read
can meet a shard as it was before the move. A stale call that finds no function now goes to the leader.

At first every new cluster marked the old key as moved at its start. That write showed among the users' in
`onetrip status`, so it now waits until functions are first used.

In a rolling upgrade from the real 0.5.0, with one node taken back and forward again, six callers under
`ONCE` got no wrong count and no final error. Their slowest call during the finalizing took 0.7 s, and a
change right behind it 3.7 s.

## Missing code

`Function not found` and `NOSCRIPT` spend no token, so an earlier send in a paused node could run once the
code had been loaded. That was [a lead](bugs/D3591-late-first-send-runs-after-noscript.md) for a batch's
earlier repeat of `FCALL`. On 0.5.0 we showed it at once for an `EVALSHA` outside a batch, and a batch's
`EVALSHA` was safe. For `FCALL` the code allowed it for about a second, between the answer and the send's
deadline, and our two tries missed that.

- **Spending the token** is simplest, but programs load the code and repeat under the same token.
- **Waiting a whole timeout before the answer** needs no clock. But go-redis gives up after 3 s, so its
  program would never learn that it must load. A repeat that begins during the wait can still run, too.
  An unfinalized cluster does this for a batch's repeats.
- **The token keeps the refusal,** which was built. It lists the batches that were refused, so all the sends
  of one get one answer, at once. A send outside a batch has no such name, so it is refused if it may have
  reached its node before the refusal, by the cluster's time and with a margin of 0.5 s. The answer is held
  for a second, so that the application's own next send counts as later. If two nodes' dates differ by more
  than the margin and the time between the two sends, the earlier one can still run.

An `EVALSHA` says who sent it only if its node has learned the script since it arrived, so others pay nothing.

## Stale calls

A tester saw a call after `READONLY ms` run replaced code once in ten tries, after the change had been
answered. Release 0.5.0 promised that none would. Our first response was to weaken the promise.

| Option | Verdict |
|---|---|
| Leave every call to the leader | It is exact, but a call that took under a millisecond would take a round trip. |
| A stale call takes data of at most a second ago, and a change is answered a second late | Chosen. It keeps both of 0.5.0's properties, and adds a second to each time of a change above. |
