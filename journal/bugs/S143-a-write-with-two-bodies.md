# S143: a writer's write with two bodies was replayed ahead of an acknowledged one

## How it showed

In the simulator, a client gave the next leader's witness a write to one key, and the other
witnesses a write to another key, under one id. After a failover it was replayed before an
acknowledged `PERSIST` of the first key, and expired that key.

## The cause

Witnesses listed their records by id alone, and the new leader took any holder's body. So the write
seemed to have a quorum on a key where it had none.

## The fix

A list now gives a digest of each record's keys, which are all that a witness judges conflicts by.
An id that is listed with two digests is not replayed, since no honest client sends that. A body is
taken only if it has the listed keys, whether it was fetched, came late, or is the leader's own
record of the new term. A fetch names the term, so that a record of another cannot stand in its way.

The digest is 64 bits of SipHash, keyed by the random number of the leader's present run. No client
is told that number, so none can prepare two requests with one digest. A digest of the whole body
would cost time for each byte of a value, and would protect only the forger's own write.

We also looked for ways to spoil another client's write by using its id, and found none. A node takes
a request only in the name of its sender, whose id is a hash of a key that only it knows. Only nodes
may name an origin. No session is closed or forgotten before the barrier.

## The test

`a_forged_write_is_not_replayed_ahead_of_an_acknowledged_one`,
`a_write_that_is_listed_with_different_keys_is_not_replayed`,
`only_a_body_with_the_listed_keys_is_replayed`, and the scenario
`write_with_two_bodies_is_not_replayed`, which catches the break `RecordsMatchByIdAlone`.

The test of [S142](S142-forged-read-drops-a-decision.md) expected its forged read to be replayed and
to stall, which it no longer is. It now expects no stall, and
`a_read_that_stalls_does_not_keep_a_decision_from_being_replayed` checks the rule of S142.

## The cost

`WIRE_VERSION` is 12. A listed record takes about 26 bytes in place of 17, and a witness decodes each
record that it lists. Nothing changes on the way of a write.

## The review

The salt could be worked out from the feed's cursors ([S311](S311-feed-cursors-give-away-the-salt.md)).
Nothing else was found. `a_read_that_stalls_does_not_keep_a_decision_from_being_replayed` fails with
S142 put back. The reproducers of hostile users, with attempts in their own names, all pass.
