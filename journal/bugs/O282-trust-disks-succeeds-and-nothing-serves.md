# O282: `onetrip trust-disks` succeeded, and nothing served

## How it showed

Three regions were stopped in turn, and the last never returned. The command exited 0, but the
second region went on waiting until its file `stopped` was deleted.

## The cause

Since [O4](O4-restart-beside-a-lost-minority.md), a node puts the operator's word off until a peer
that saw it stop has heard it again. If that peer is only cut off, it would later confirm a copy of
the stopped disk, and the writes in between would be lost. The node could not tell such a peer from
one that had ended, and the tool did not say that its word was put off.

## The fix

On the operator's word the node dials those peers. If one refuses or closes the connection, no
process is there, so the node obeys. If all are silent, the tool fails after 10 s, and says what to
do.

Silence cannot be resolved, since a machine that is gone and one that is cut off look alike. A
firewall that rejects connections looks like an ended process. That does harm only if the operator
also wrongly says that the node is gone, and a copy from the stop is then put back before the cut
ends. PROMISES.md states that assumption.

## The test

`trust_disks_starts_nodes_that_stopped_in_turn_once_the_last_is_seen_to_have_ended`, first with the
last node paused and then with it killed.

## The cost

The command asks for the cluster's status once more.

## The review

The command could still succeed and do nothing. A node showed that it had put the word off only at
its next tick, and a tool that asked that node alone looked sooner. The node now shows it before it
answers, and the test allows no success while the peer is paused.

By reading, a cut in either direction and a pause give silence, and a node whose disk hangs or that
turns us away gives an answer. A closed connection proves less than a refused one. A live node closes
some when strangers at many addresses crowd its port, and so may a proxy that cannot reach it. It
counts because a proxy before a node that has ended does the same. PROMISES.md now names both.

A later review saw the command succeed for a paused node, which it took to be waiting for nothing.
A node is now asked again for 4 s, and the command fails if it stays silent, unless it was not named
and has turned out to be down. Nor does a node that misses the look at its status count as having
obeyed. The tests are `trust_disks_fails_if_a_node_that_it_names_does_not_answer` and
`a_node_that_misses_the_look_at_its_status_has_not_obeyed`.
