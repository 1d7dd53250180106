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

## What that left, and the detour

A stall that begins in the two round trips or so between the last commit and the transferee's
barrier still closed the fast path. Waiting for more evidence only moves that window, since some
entry must be the one that passes the lead. The shard then waited, as it did when a leader died
during a stall.

| Option | Verdict |
|---|---|
| Open the transferee's fast path once what it inherited is committed | It helps only an idle shard, since a busy one always inherits uncommitted writes. Not built. |
| The same at once, with the inherited keys and homes as conflicts | A new safety rule that touches tokens, locks, origins and leases. Writes on those keys would still wait, and every connection soon has one. Nor does it help if the handoff entry itself is held up. Not built. |
| **Send the entries that end a change of leader on another connection, once they are overdue** | Built. It needs no safety rule, and covers the handoff entry, the barrier, and a leader's death in a stall. |

Two things went wrong on the way. raft-rs sends a new leader's first entries by itself, so our window
did not know that they were overdue. And its follower ignores an append that begins before its commit
index, which a transferee's detour does.

The scenarios are `stall_that_begins_in_a_handoff_is_ridden_out`,
`stall_that_holds_the_handoff_entry_is_ridden_out` and
`leader_that_dies_in_a_stall_is_replaced_during_it`. They hold the log's connections, as the lab's
`stall-log` does. If every append is lost on every connection, the shard still waits, and
`stall_that_begins_in_a_handoff_stops_the_shard` still shows that. So it does if the new leader must
first probe for where a majority's logs end, since probes take no detour.

## The review

In the simulator, leaders with slow links, cores, disks or logs were watched on idle and busy shards,
with the fix and without it. One with a slow disk never left, which was an older bug
([H310](H310-a-leader-with-a-slow-disk-never-hands-off.md)). A stopping leader whose busy log moves,
but always lags by over an election timeout, stayed for its 8 s and left an election. That bug was
older too ([H380](H380-a-stopping-leader-with-a-lagging-log-leaves-an-election.md)).
