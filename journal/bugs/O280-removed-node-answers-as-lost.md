# O280: a removed node that was emptied helped one old disk to undo a write

## How it showed

With real processes in three regions, us-west's node was replaced while eu was down. Its folder was
then deleted, as the command invites, and a payment was acknowledged. Later the successor was down,
us-east came back on a copy from before all that, eu returned, and the removed node's service started
again. A read missed the payment. Only one disk that held anything was old or lost.

## The cause

A region's answer that [its voter is lost](O161-replaced-replica-counts-as-lost.md) passes through
the nodes that the map lists. The removed node had heard of its successor, but forgot it with its
folder, and took an old map from its peers. It then answered alone, which gave the copy everybody.
No peer could recognise the copy, however old it was.

The scenarios could not show this, since their `replace` shows the new map to every node, even to one
that is cut off.

## The fix

A node that learns that it is drained or removed writes the map's version beside its config
(`serve/drained.rs`). Once emptied, it joins by no older map of that cluster, and so answers for
nothing.

We weighed refusing a removal until every voter knows of the replacement. No dead node could then be
removed while any other is down.

## The test

`a_removed_node_that_is_emptied_does_not_help_an_old_disk_to_serve`. A review saw that a crash
could empty the note while it was rewritten, so there is also `a_note_is_replaced_and_never_emptied`.

## The cost

A drained node leaves one more file. If it is emptied while all the peers that it reaches have missed
its draining, it waits for one that has not.

## What is still open

A machine that is built anew has no note. The three nodes then hold and hear exactly what they would
after a power cut that cost one disk. So a rule that refuses the one must make the other wait for the
operator too, and PROMISES.md says that it mends itself.

The other way is never to get there, by holding a replacement back until enough regions know of it.
A review worked that through. It would stop this story, but not the next. Let eu's node die and be
replaced, and then us-west's, each time with every other node up. Now eu's old machine comes back
with its disk, us-west's is built anew, us-east is on a copy from before, and the successors are
silent. Those three again hold what they would after a power cut, and on real processes they missed
the payment. Only a rule that never replaces a dead node prevents that, so we have not made
replacements wait.

`known-issues/O280-removed-node-is-built-anew.py` shows it, and is expected to fail.
