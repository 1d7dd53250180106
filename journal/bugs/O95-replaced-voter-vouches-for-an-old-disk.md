# O95: a replaced voter vouched for an old disk

The fix below caused lasting waits, and is no longer needed.
[O190](O190-disk-lost-long-ago-holds-up-a-restart.md) says why, and which scenarios have replaced
its test.

## How it showed

A region's voter was replaced while it was away, and its successor was then to hand over to a third
node. The successor died. The first and the third node answered for the region, though neither had
seen the latest writes, so a node of another region ran on an old copy of its disk.

## The cause

A region vouched if the shard's owner answered and any of its nodes called itself a voter. That
allows for one move, but not for two.

## The fix

Only an owner that is itself a voter speaks for its region alone. Otherwise every node of the region
that may be a voter must answer (`vouches` in `node/machine/vouching.rs`).

It does not cover a shard that is given back to the very node that was replaced while it was away,
since that owner still calls itself a voter. Awaiting every draining node closes this, and was
tried. But a dead machine that is being replaced then holds up restarts until the operator has
removed it, though all its shards have moved. An exact rule needs peers to say who their shards'
voters are. Since [O2](O2-disk-a-moment-old-loses-a-write.md) this does no harm: the old disk runs,
but the election waits for the true voter (scenario `shard_given_back_to_a_replaced_voter`).

## The test

The scenario `old_copy_that_a_replaced_voter_vouches_for_is_harmless` has replaced the unit test.

The simulator's operator also took a replaced voter for a true one, and so did not end a wait for a
dead voter. Seed 396 had settled only because the replaced one vouched. `waits_for_the_dead` now
states the new rule.

## The cost

While a shard moves within a region that has a dead node, that region does not vouch for the shard.

## The review

A replaced voter still vouched beside a successor that was starting, which is
[O172](O172-replaced-voter-vouches-beside-an-old-copy.md).
