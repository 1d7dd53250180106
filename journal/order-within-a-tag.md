# Order within a tag

## The problem

Only commands on the same key kept their order in a pipeline. A game server that sent a gift across
shards and then `DEL {ana}:lock` had the unlock overtake the gift in two tries of three, with no
fault, so the next server read the old inventory. In Redis Cluster a tag lives on one node, which
runs a connection's commands in order, and programs rely on that without knowing it.

## The options

| Option | Why not |
|---|---|
| The gateway holds a command until the one before it on its tag is answered. | A pipeline of 33 commands takes 33 round trips. |
| Keep a connection's order for a whole shard, or for everything. | Most libraries share one connection among all players, so one player's lock or cold key would hold up the others. |
| Make tags the unit of conflict, in witnesses and leaders too. | Two regions that write different keys of a guild would lose the fast path. |
| A request also follows the newest incomplete write of its *line*: its connection and tag. | Chosen. No message or stored form changes, since `follows` was a list already. |

The session, the forwarder and the coordinator each had an index by connection and key. All three
now go by line, and the last two share one index.

## What relied on a shared key

The change itself is small. The work was in finding where "a write shares a key with each that it
follows" had been assumed. There were three places, and each would have lost an acknowledged write.

1. A new leader replays out of turn what a new request waits for, and went back by keys only. It
   would have met a write without the one that it follows, and dropped it as never completed. It now
   goes back by `follows` too (`ReplayPassesFollowed`, caught by random seed 110).
2. A replay that meets a transaction's lock stalls, and held up only its own keys. The write behind
   it would have been dropped likewise (`ReplayDropsBehindStalled`).
3. Two forwarded writes may travel in different sessions. With a shared key they conflicted, so the
   second waited for the first's commit. Without one, the second could be fast while the first was
   in no witness. The leader now notes which copy of each uncommitted forwarded write ran, and
   treats it as a conflict unless the second follows that very copy (`FastBehindOtherCopy`).

3,000 random schedules caught neither of the last two, so each has a scenario. `OrderByKeyAlone`,
which brings the old behaviour back, is caught by seed 5.

For the third we first thought of a rule in the owner: take the ordered path unless a copy of each
predecessor is pending here. That is not enough, since the pending copy may be skipped while another
runs later, and only the leader sees that.

## Transactions

Transactions on different keys of one tag used to run side by side, and now must not. No key is hot
for their sake, so each would have chosen its own deciding shard and waited a round trip for the one
before. So an attempt takes along the jobs that are next in its lines.

The steps of transactions are in no line. They share one stream, and a release must never wait for a
lock on another key of its tag.

## Commands with no key or with all

`FLUSHDB`, `SCAN`, `KEYS` and `DBSIZE` already waited for all earlier answers and held up all later
commands. `WATCH` is a write in its connection's stream, so it joins its line. A test now says so.

## What it costs

Pipelines of 33 commands on different keys of one tag, on five regions in one busy machine, in ms.
Each is the median of five, first for 0.1.0 and then for this change.

| From | Writes | Reads at the tag's home | Reads away from it | Trades across shards |
|---|---|---|---|---|
| us-east | 91, 91 | 91, 92 | 91, 91 | 99, 191 |
| eu | 141, 141 | 141, 142 | 141, 153 | 158, 310 |
| asia | 152, 153 | 151, 153 | 153, 163 | 167, 328 |

The trades take two turns, since the first goes alone and the rest together behind it.

All but the last of those reads are now logged, as reads of one key were before, so they cost as
much disk and network as writes. That is not needed while only reads follow. Each answer could carry
the leader's place in its log, and the gateway could take a read again if it had seen an earlier
place than the one before it. But a read that waits for the disk is often overtaken, so the leader
would also have to hold reads behind it. That has not been built.

## Review

No command was found out of order. The gift and the unlock kept their order in all 400 tries, and a
pipeline of 500 reads and writes on one tag took one round trip. The lab's sum of gold now skips a
read of one wallet and its lock, which is right, since the linearizability check judges that read.

But some pipelines that 0.1.0 answered at once now timed out. We sent 120 commands on different keys
of one tag, in every pair of eleven kinds, and compared the two releases. There were three causes.

| Pipeline | Why it took a round trip for each | Now |
|---|---|---|
| Writes between reads across shards | A read without locks takes no write along. | Reads between two writes take locks, and the attempt takes both kinds. |
| A few commands for each key, then the next key | An attempt left out a job that shared a key with it, trusting that key to be hot. | It leaves such a job out only if one of its keys is busy. |
| WATCH between commands across shards | No decision can run a WATCH. | [Now one can](bugs/H900-some-commands-join-no-batch.md). |

In the simulator, 300 commands of the first kind were refused from the 58th on, and the first fix
alone had them answered in 0.7 s. Of 450 of the second kind only 81 were answered with the first
fix, and all in 0.9 s with both. `crates/sim/tests/mixed_pipelines.rs` has these.

## A hog's long reads held up a neighbour

`a_bad_client_is_cut_off_and_others_carry_on` came to take 8.4 s, and then timed out. Its good client
sends `STRLEN big` and `INCR {big}n`. The read is now logged for the write's sake, so it followed the
hog's 600 logged reads of a megabyte. The `INCR` took 3.7 to 4.6 s, where 0.1.0 took 0.03 to 0.13.

The first attempt cut long logged reads short after 2.5 s, where it had been 10. To spare the
neighbour's own short read, it had to run each one, and the test was no quicker.

So a logged read now passes other connections' logged reads, as a plain read did. One that has passed
any is not followed by the key's later writes. The leader used to trust that a session's request
waits for all its earlier ones on the key, and plain reads that passed had to pretend to be older.
That trick is gone. A logged read that meets a conflict now conflicts with its own session too.
