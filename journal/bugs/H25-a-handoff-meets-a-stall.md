# H25: a shard waited for a whole stall if its leader handed off just after it began

## How it showed

A slow leader began a handoff just as the log stalled, and the shard answered nothing until the
stall ended. So did a leader that was asked to stop then.

## The cause

The handoff is a log entry, and the old leader runs nothing after it. It did not hand off while its
log lagged, but that takes an entry that has waited for an election timeout. So a stall went unseen
for its first half second, and on an idle shard for as long as it lasted.

## The fix

A leader hands off only in a tick in which its log has committed something. A busy shard always has
that, and an idle one logs empty entries. Until then the leader goes on serving. Two leaders do not
wait: one that cannot commit, since it is itself what stalls the log, and that of an idle shard on
a swamped node, whose shards must leave on time.

Our first version committed a fence after the handoff fell due. That put every handoff off by a
round trip, also under load, and a placement test noticed that a slow node's shards left late.

## The test

The scenario `leader_does_not_hand_off_into_a_stall`. Without the fix its write waits for the stall.

Four scenarios had counted on a handoff in the first tick after `stop`. Three now say `until
handoff`, and keep their other times. `transferee_that_needs_a_snapshot_is_not_named` has one more
write, so that the log commits in that tick, and still fails without its rule.

## The cost

An idle shard's handoff that nothing announced, as at SIGTERM, begins about a round trip later. A
planned one logs up to five empty entries. A node that is stopped during a stall serves for its full
8 s, and its shards then hold elections.

## What remains

A stall that begins in the two round trips or so between the last commit and the transferee's
barrier still closes the fast path. Waiting for more evidence only moves that window, since some
entry must be the one that passes the lead. The shard then waits as it does when a leader dies
during a stall. The scenario `stall_that_begins_in_a_handoff_stops_the_shard` shows that.

## The review

In the simulator, leaders with slow links, cores, disks or logs were watched on idle and busy shards,
with the fix and without it. One with a slow disk never left, which was an older bug
([H310](H310-a-leader-with-a-slow-disk-never-hands-off.md)). A stopping leader whose busy log moves,
but always lags by over an election timeout, stayed for its 8 s and left an election. That bug was
older too ([H380](H380-a-stopping-leader-with-a-lagging-log-leaves-an-election.md)).
