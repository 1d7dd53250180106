# S1: a read-only user could write any key

## How it showed

Through the peer port, a read-only user sent an early decision with a `SET` inside, and marked it as
a read. The wallet changed.

## The cause

A node judged access by that mark, and relied on the executor to drop the effects of a command that
has it. But the leader puts a decision of its own making in an early one's place, and that has no
mark.

## The fix

A node now screens each command from a user's client before any shard sees it
(`commands/src/screening.rs`). The command must be on a list, on its own kind of key, and within the
limits, and so must each request inside a step. One that is marked as a read must have nothing in it
that writes. Otherwise the client is disconnected. The steps on the list are those of a coordinator:
lock, decide, decide early, release, forget and read.

The check is at the door, so that no witness records a refused command, and no replay meets it. The
leader also no longer completes a decision that is marked as a read. With debug assertions the
coordinator checks each step that it sends against the list, so the simulator shows that no honest
step is missing there.

## The test

`a_read_only_user_cannot_decide_or_send_a_leaders_steps` sends the message to real nodes, and
`an_early_decision_that_claims_to_be_a_read_is_not_completed` to a leader.

`sim/src/forger.rs` makes commands of every kind, with forged values and borrowed ids.
`a_read_only_user_changes_nothing_and_stops_no_node` and
`a_writer_stops_no_node_and_spoils_no_backup` send them to real nodes, and then restart, verify,
back up and restore. They replace `a_hostile_native_client_stops_no_node`, which expected a damaged
command to be let in. The simulator's hostile client sends those that pass the door, under faults.

## The cost

Each node that gets a Rust client's request now decodes its program once more, on a network thread,
and so does the client. This was not measured. Requests through the Redis port are not screened, and
cost what they did.

## The review

The reproducers were ported to wire version 11 again, with the longer lock step, and none did harm.
Forged stamps, dates, sessions and steps at a shut gate were traced through the leader and its
replay. The fuzz test sent no `AskDate`, and unlike the test that it replaced it forged no read's
session, view or writes to follow. It now does both.

A later review ran all twelve native reproducers on commit 04b04c3, and none did harm. It found S510
to S517.

## The fuzz's labels

With seed 210, the hostile fuzz said that a read-only user had kept a script. The forger had changed
that command's first byte, which made it a fetch, and it was answered with nil. The fuzz now takes
each command's kind from its bytes, so it would also notice a read that had been changed to a write.
A second reader found it as strict: the seed, the commands and the assertions are the same.
