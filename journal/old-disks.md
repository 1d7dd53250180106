# Empty disks and old disks

**Problem.** A witness that has forgotten a record and says "I hold nothing" destroys an
acknowledged write. A node must therefore know whether its disk may be trusted, and the disk can't
say: an empty one looks like a new cluster, and an old copy looks like a restart. The options below
were weighed by argument; only the chosen ones were built.

The rules for bootstrapping, and for how many must vouch, have since been replaced: see
[vouching-and-bootstrap.md](vouching-and-bootstrap.md).

## Bootstrap

- *A bootstrap flag in the config*, as etcd has. Whoever leaves it set and wipes a disk gets a voter
  with no memory.
- *A majority of empty nodes founds.* Three wiped nodes of five would start a second, empty cluster,
  and answer from it.
- **Chosen:** the first bootstrap node waits until *all* bootstrap nodes have told this very process
  that they know of no cluster, then saves a bootstrap record that lists their random disk ids. Only
  those disks create the initial replicas, and only while their log has never been written. The
  price is that a new cluster needs every bootstrap node once.

Two holes showed up while thinking through the steps:

1. The first bootstrap node sends its bootstrap record, is wiped, and hears "no cluster" from nodes
   that the bootstrap record has not reached yet. It makes a second one, and the nodes split between
   the two. So a node takes a bootstrap record only from a heartbeat that answers one it sent after
   it last saw the first bootstrap node's disk change. With that rule removed,
   `a_bootstrap_under_crashes_and_wipes_ends_in_one_cluster` fails at seed 230 of its 3,000.
2. A fault that makes every node set its data aside (a bug in reading the log, say) would leave all
   of them empty, and they would found a cluster and report every wallet as missing. So a node with
   a copy set aside never takes part in bootstrapping.

## Outliving the bootstrap nodes

A long fault check replaced three bootstrap nodes and wiped the other two, which then never
rejoined. The members dialled them and were heard. But links go one way, and an empty node had only
the bootstrap nodes' addresses to answer at. The simulator and the node tests could not see it,
since they delivered a heartbeat to any id. Both now drop what is sent to a node that is not in
`Node::contacts`.

- *Let bootstrap nodes ask at `join`.* Those addresses die too, and somebody has to have written
  them.
- *Put the dialer's address in its hello.* That changes the wire, and puts the rule in the
  transport, where no simulator sees it.
- **Chosen:** a heartbeat to a peer that has been silent for 2.5 s carries the map. A node with an
  older map takes it, as ever. One with none takes only the addresses, and still believes no map but
  one that answers its own heartbeat. Members have no link to a removed node, so it gets no answer.
  A node that has yet to learn its id listens for such a heartbeat too, and looks for its name in
  the map.

## No second cluster

Empty bootstrap nodes also created a second cluster if the removed ones were started again. The
first remedy had each listen for a second, a lone bootstrap node excepted, and refuse while a peer
spoke of a cluster. That made a right answer rest on a timer, and an independent check got wrong
ones twice with real processes: from a lone bootstrap node that was drained and wiped, and from
three bootstrap nodes wiped while the members were paused for 3 s. The fact that is missing can't be
in the folder that was lost, and can't be had from nodes that are silent. Weighed by argument:

- *A permit that bootstrapping uses up*: a flag, or a file from `onetrip init`. It needs no
  assumption, but a config and an empty folder would no longer start a cluster, and a flag gets left
  in a service file.
- *A note beside the config, as soon as the node is in a cluster.* A first bootstrap node that is
  wiped before it has spread its bootstrap record would block the bootstrap for good, and deleting a
  laptop's data folder would no longer give a fresh start.
- **Chosen:** the same note, but only once the map has a node that is no bootstrap node. Until then,
  empty bootstrap nodes mean that no copy is left. The note is synced before the map is saved or
  sent, the first added node can have the map only from a bootstrap node, and a bootstrap needs
  every bootstrap node. So before any data can live outside the bootstrap nodes, one of them refuses
  for good. The one that lets that node in refuses to if it can't write the note.

The second of listening stays, now for a lone bootstrap node too, since it is all that guards
bootstrap nodes whose machines were rebuilt from their first configs. That case can't be told from a
first start. `PROMISES.md` states it, and `join` removes it.

The same check found that bootstrap nodes with a changed bootstrap config, having once heard a node
of the old cluster, waited for it until they were restarted. A peer with another bootstrap config
now counts only while it is heard. One with the same bootstrap config still counts by its last word.

## Old copies

Each log has a sequence number (LSN) that rises with every fsync. Peers remember the highest that
they have heard for each disk, and a starting node asks them before it opens a replica.

- *Where peers keep it.* In their own log, each report would raise their LSN, which is news for
  everyone else, for ever. It goes in a small file of its own; `idle_nodes_save_nothing` holds that.
- *When it is reported.* With heartbeats alone (500 ms), a write on an idle cluster is acknowledged
  long before anyone has heard. Putting the LSN on every message and having peers sync it before
  the write counts would close the window, at the cost of a second fsync and, for a witness, another
  trip. We report at the next 20 ms tick after a quiet spell, and every 100 ms under load. Tried by
  hand on the lab's five regions: copy a paused witness's folder, make one write, kill the node the
  moment it is acknowledged, put the copy back. It was noticed 10 times of 10, being one or two
  fsyncs behind.
- *How many must vouch.* f + 1 of the other regions would meet every majority that this node was
  part of, but then no node could restart while two regions are down, which is just when it is
  needed. We take f, after a second's grace for the rest, and a later objection still stops the
  node. `docs/operating.md` states what escapes.
- A node that is still checking answers others, or a whole cluster could not restart. But its own
  reports are not noted, or a wiped peer would learn a stale LSN from the first attempt and vouch
  for it at the second.

A stale or damaged folder is moved aside rather than deleted, since nobody knows yet that the other
copies are good. The process then replaces itself, so the move happens with no thread holding the
files, and the service manager sees no exit.
