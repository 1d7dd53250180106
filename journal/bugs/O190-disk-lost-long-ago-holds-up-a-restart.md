# O190: a disk that was lost long ago held up a restart

## How it showed

Five regions had two nodes each. One node had been emptied and had caught up, and a third node had
been added to its region but never started. With another region down, a node of a third region
restarted on its own disk, and still waited after a minute. Without the emptied disk it ran.

Starts also waited for an added node that had run and then died before it held anything, and for a
dead node that had long been replaced, if the shard was to move again. Four schedules of
[H200](H200-harsh-schedules-do-not-settle.md) were such waits.

## The cause

A voter that was replaced while it was away still calls itself one. To keep it from vouching,
[O3](O3-node-that-never-ran-blocks-restarts.md), [O95](O95-replaced-voter-vouches-for-an-old-disk.md)
and [O172](O172-replaced-voter-vouches-beside-an-old-copy.md) had a starting node ask the shard's
owner too, and in a move every node of the region, none of which might ever have lost a disk. A node
does not know who the voters are, so it waited for all who might be.

## The fix

Those conditions are gone. Any node that calls itself a voter vouches for its region
(`node/machine/vouching.rs`).

They date from when safety rested on recognising old copies. Since
[O2](O2-disk-a-moment-old-loses-a-write.md), a copy that runs takes no part until an election has
let it in, and an election knows its voters exactly. The two holes in that,
[O161](O161-replaced-replica-counts-as-lost.md) and
[O220](O220-forgotten-vote-elects-a-changing-voter.md), are closed. As a trial, we let every node
run without any vouching, and none of 5,000 `--forgetful` schedules broke a promise.

The rest of the vouching stays. It sets nearly every old copy aside before it runs, and asks for no
region that an election would not need.

## The test

`a_disk_that_was_lost_long_ago_holds_up_no_restart_while_one_region_is_down`,
`an_added_node_that_is_no_voter_is_not_awaited`, and the scenarios
`dead_learner_holds_up_no_restart` and `dead_node_that_was_replaced_holds_up_no_restart_during_a_move`.

The unit tests of O95 and O172 asserted that the old copy does not run. Three scenarios now tell the
same stories with whole replicas. The copy runs, nothing is answered, it is set aside once the peer
that knows better is back, and nothing is lost:

- `old_copy_that_a_replaced_voter_vouches_for_is_harmless`
- `replaced_voter_beside_an_old_successor_is_harmless`
- `replaced_voter_beside_an_emptied_successor_is_harmless`

The simulator's operator no longer ends the waits that are gone.

## The cost

In those stories an old copy is set aside later than it was. Its replicas are doubted meanwhile.
