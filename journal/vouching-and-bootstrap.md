# Who may vouch for a disk, and who may create a cluster

Both come from one mistake: a node that could not know something guessed, so as not to wait.

The rule that is chosen below lost writes, and the exact rule has replaced it: see
[O1](bugs/O1-two-old-disks-vouch-for-each-other.md).

[D18](bugs/D18-bootstrap-creates-a-second-cluster.md) tells how a request for a cluster has since been
made impossible to repeat.

## A peer that was away vouched for an old disk

**The bug.** A starting node ran once `f` of the `2f` other regions had no objection. A region that
was cut off while the disk was written has none, so with the others out of reach a copy of any age
ran, and elected a leader that lacked acknowledged writes. When the partition healed, raft-rs
answered the new leader's appends with its own higher commit index, and the shard stalled in
silence.

**Why no check saw it.** The simulator put a copy back only once *every* peer had heard of something
later, and the lab copied disks only in a whole cluster. Both were written to stay inside the rule,
and a unit test even asserted that the old copy ran.

**The rule.** What a replica promised is also held in `f` other regions. Call a region *silent* if
it has not answered, and *unsure* if it has but is itself starting or catching up. At most `f - 1`
of the unsure can have lost their disks too. So the `f` that know can all be missed exactly when
`silent + min(unsure, f - 1) >= f`. The node may therefore run if nobody is silent, or if `f + 1`
are neither. With several nodes a region this holds for each shard, and only the shard's voter
speaks for its region, since its neighbour may have been down.

Options, weighed by argument unless a test is named:

- *That rule alone.* It was built first. But four regions of five could then not restart without the
  fifth, and three existing scenarios do just that. A power cut that one of forty machines does not
  survive would need the operator.
- *Count any `f + 1` voters, starting or not.* That is exact for one old copy. But two vouch for
  each other, which is within the promised minority: `two_old_disks_do_not_vouch_for_each_other`
  gives a wrong answer under the break `ForgetWhoWasAway`.
- *Let one peer of three suffice if it saw the node's links close.* The node may have run again
  since, with the other peer. To the peer that was away, that looks just like a restart while a
  region is down. So with three regions no rule is both safe and free of this wait.
- **Chosen:** the exact rule, or else `f + 1` voters of which the node's own disk shows none to have
  been away. What is left is two copies that were both taken in the second before the disk could
  note that. Nothing on any disk tells those from a power cut at that moment, so only the first
  option closes it. `onetrip trust-disks` is for the operator who knows more. It holds for one
  process, and a later objection still counts.

The argument assumes that a voter that holds a write has heard of the disks that promised it. That
was false across a cut link, and for a peer that got a new disk while the node was down. So
heartbeats now carry the sender's marks, about 25 bytes for each node. A first version counted only
peers that knew the disk. Three of 4,000 schedules then left a new disk waiting for a dead node
while the rest ran. A voter that has never heard of a disk relies on nothing from it, so it now
counts. The model has no disks or heartbeats, so this rule is checked by the simulator alone.

**Logs that diverge anyway**, because an old disk was trusted, stop the replica that notices, with
its data untouched. Setting it aside would destroy the last copy of the lost writes. It compares
terms, so it cannot see two leaders of one term, nor a snapshot that replaces its log.

**Checks.** The simulator now uses a copy once `f` regions know better, keeps the others away while
it is taken, and cuts off those that know when it is put back. A second copy at the same time must
still be known to all. At the end of a run, and in `onetrip-lab check`, the operator overrules only
a wait for a node that is gone for good, and only if no majority of the other regions runs.

## Empty bootstrap nodes created a second cluster

The note beside the config was lost with a rebuilt machine, and `join` had to be edited into every
config after the first start.

- *A flag or a file that permits bootstrapping.* It gets left in a service file or an image.
- **Chosen:** `onetrip bootstrap`, a request that one process keeps in memory for 2 s and that the
  tool repeats while it waits. Nothing is left behind. All bootstrap nodes must still say that they
  know of no cluster, after listening for a second, which now guards only against a mistaken
  operator.
- A config without `nodes` still starts by itself. It is safe because such a node refuses to add
  others, so no cluster can outlive its disk.

The `.grown` file, its write permission in the service unit, and the second meaning of `join` are
gone.

Bootstrap nodes could also be stranded: wipes during the bootstrap left a map whose voters had no
majority, with nobody watching. That can now happen only while the command runs, and it does not
succeed until every shard serves. If none ever does, it says to empty the folders and begin again.
`bootstrap_nodes_wiped_during_the_bootstrap_do_not_take_their_old_votes_and_can_begin_again` wipes two of three at the very step, and `a_bootstrap_fails_while_bootstrap_nodes_are_stranded_and_its_advice_works`
runs the command against real processes in that state.

For a while the break `BootstrapUnasked` went uncaught. Its scenario restarted the emptied bootstrap
nodes at the instant when the members were paused, so a heartbeat still on its way could tell them
of the cluster. Whether one was depended on the phase of the heartbeats, which any change to timing
shifts. Moving the pause through one second in 100 steps, the break was missed 18 times. The
bootstrap nodes now stay down for longer than any message travels, and it is missed in none.
