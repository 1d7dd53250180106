# D18: a repeated bootstrap created a second cluster

## How it showed

The first machines had been replaced, and came back empty with their first configs. `onetrip
bootstrap` made a cluster of them, and one key then answered 1 there and 101 in the real one.

## The cause

A bootstrap needs every node in `nodes` to be empty. That proves that no cluster is left only if the
cluster never had another node, and the only record of that was in the data folders.

## The fix

The fact is noted in two more places, and either note refuses a bootstrap. Each first node writes
one beside its config, which outlives its disk. `onetrip node add` and `replace` write one beside
the operator's password file, which outlives the machines. A cluster that never grew can still be
created anew with no further step, since its empty nodes do prove that it is gone.

We weighed a permit from `onetrip init` that a bootstrap uses up. It does nothing for configs that
are written by hand, and a copy of it in an image would be as dangerous as the command was. We also
weighed a note in the operator's home folder. It could be filed only by address, and would refuse a
true first bootstrap wherever addresses are used again.

What is left is a cluster whose first machines were all built anew, and an operator who uses no
password file, or a copy without the note. Nothing on either side then differs from a first start.

## The test

`emptied_bootstrap_nodes_start_no_second_cluster_while_the_members_are_paused` and
`a_lone_bootstrap_node_that_was_drained_and_emptied_starts_no_second_cluster` now run the command
too. `the_operator_starts_no_second_cluster_on_a_machine_that_was_built_anew` tests the other note.

## The cost

The service may write to its config's folder, though not to the config. To use a grown cluster's
machines again, the operator must delete the notes.

## The review

With the first machines built anew and no note on the operator's side, a second cluster was still
created while the members ran undisturbed, since nobody dials a removed node. Once all the first
nodes have been removed, the members now keep sending heartbeats to the first of them, which then
refuses a bootstrap. The test is
`rebuilt_bootstrap_nodes_start_no_second_cluster_after_all_were_removed`.

That costs each member up to four dials a second. A new cluster with the same secret cannot be
created at that address while the old one runs.

If the members are silent as well, the empty nodes and the tool see exactly what they see at a first
start, so no rule can refuse the one and allow the other.

Any input that allowed the first bootstrap can be presented again by machines and an operator that
are rebuilt from the same files, so this holds for a permit too. Only a record outside all of them
could tell, and that is what the operator's note is.

## First nodes that have moved

Nobody dialled the old addresses of first nodes that were moved by editing `nodes`, so empty machines
there made a second cluster while the real one ran. The map keeps the first addresses. Once no first
node is left at its own, each member now calls the deciding node's four times a second, and an empty
node there with the same `nodes` refuses a bootstrap. The test is
`empty_machines_at_the_addresses_that_a_cluster_has_left_start_no_second_one`.

A second review closed the case of a cluster that has moved twice. Each node keeps every list of
addresses that its config has had in its node file, which is now of version 4, and calls at each
that the cluster has left. The test is `a_cluster_calls_at_every_place_that_it_has_left`. A node
whose disk was emptied since knows only the first addresses, so it takes one member that has kept
its disk. A move leaves no note, since a config may know any peer by another address than the map
does.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`known-issues/D18-rebuilt-machines-and-silent-members.py` shows it, and is expected to fail.
