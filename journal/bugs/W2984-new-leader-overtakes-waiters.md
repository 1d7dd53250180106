# W2984: commands got ahead of waiters just after a change of leader

## How it shows

An outside test of the fix of [W2012](W2012-command-across-shards-overtakes-a-waiter.md) found it.
Each of 400 workers had waited for seconds, and got a push with a DEL behind it while
`leader_regions` was changed. Sixteen of them were not served. An expiry, an LMOVE and a younger
waiter got ahead in the same way.

## The cause

Only the leader's node knew who waits, and its successor served before the waiters had joined again.
A leader also held nothing back until its barrier was committed, which is just when it gets the writes
that its predecessor had held.

## The fix

A waiter keeps a standby at each follower's node, which counts as a waiter there. A node that has come
to lead calls those waiters in, and serves no younger ones until they have joined. Writes are held from
when the barrier is logged.

That alone left nine of 400. The new leader's read of a key's length waited behind the held write, so
the leader now tells its node which keys hold writes back. And a waiter that had accepted an offer of the
old leader stayed there, so it now joins the new one as well. We first woke every
place as soon as a new leader was known. With 150,000 places, that made the leaders change again.

Holding every removal for 3 s after a change of leader would have needed no message. But it would stall
each leaderboard and queue at every handoff, whether anybody waited or not.

This is still open for a leader that dies. Its successor replays the writes that the witnesses have,
since any of them may have completed, and holds back no write during that replay. Three workers of 400
were overtaken so. Holding the replay for their sake would delay the whole shard's recovery.

## The test

`waiters_keep_their_turns_at_a_new_leader`, and the scenario `waiter_is_served_first_after_a_handoff`.
`known-issues/slow/W2984-*` shows what is open.

## The cost

A wait sends two small messages more to each follower of its shards. A waiter now finds the successor
of a silent leader after 1.5 s, where it took 5 s.

## Closed in 0.6.0

Waiters are now in their keys' headers, where a replay and a new leader find them. The test is
`a_command_that_is_sent_as_its_leader_dies_overtakes_no_waiter`, which fails on the old mechanism.
