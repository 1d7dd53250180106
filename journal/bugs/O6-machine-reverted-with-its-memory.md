# O6: a virtual machine that is reverted with its memory is not noticed

## How it showed

It was found by reading. A disk is checked only when a process starts, and a snapshot that includes
memory resumes the old process, which has forgotten whatever it promised after the snapshot. In
0.1.0 it stopped at the first heartbeat from a peer that knew better, but nothing made that heartbeat
come before a request for a vote. In the simulator the vote then split the logs.

## The fix

**The hypervisor's counter** (`transport/src/generation.rs`). Where Linux offers
`vm_generation_counter` in `/dev/vmclock0`, the node reads it before each write to a socket and each
batch for the log. We had dismissed this, since a revert can fall between the check and the act. But
the check comes after the bytes are made, so whatever passes was complete before the snapshot, and is
only a late copy. The check is one load from memory.

The node then restarts, and keeps its data. Setting the data aside was our first thought, but the
counter also changes when a machine wakes from hibernation, and a whole cluster may do so at once.
That is why the log is checked too. A reverted leader could otherwise log other entries at the same
term and index, and the restart would then find a log that is no old copy of the true one.

**Receipts** (`protocol/src/node/receipts.rs`). A node shows each peer the latest that it has heard
from that peer's process. A process that does not remember it sets its data aside.

| Option | Why not, or why |
|---|---|
| In heartbeats, as in 0.1.0 | A request can come first. |
| In the handshake alone | A revert breaks only the connections that have carried data since. The lane for recovery is nearly always idle, so it survives, and a new leader would ask for records over it. |
| In every frame | Some 20 bytes for each write to a socket, on the path of every request. |
| **In the welcome, and ahead of a link's next messages whenever it has changed** | Chosen. It is at most ten small frames a second on a busy connection. |

A receipt first held only the log sequence number. But a reverted leader goes on logging until it
steps down, and after a short revert it can pass its old number before any peer is heard. So a receipt
also names the microsecond at which the last heartbeat was sent, and a process remembers those of
its last 8,192.

**A long freeze counts as a crash** (`LongFreeze` in `protocol/src/node/sleep.rs`). A receipt needs a peer
that has heard the machine since its snapshot. We had a proof that nothing else can help, since the run
looks like one in which the machine was paused, and a majority with a paused machine must serve. But a
reverted machine's clocks go back too, so it looks frozen and not paused. Restarted machines wait
already, so a frozen one may. A node now restarts when a peer's timestamp finds that its clocks have missed a
second, before it takes that peer's message.

| Question | Answer |
|---|---|
| One step of a second, or a sum? | A sum, less half of the time awake. The peer that matters was cut off, so its messages have waited, and each shows only a little more. |
| Does a suspend count? | No. It did at first, since some hypervisors restore a snapshot through the guest's suspend. But an outside test suspends a leader while one of three regions crashes, and expects service when it wakes. That shard then waited. The two runs look alike to every node, so we kept the promise for all that the machine's own clocks have counted. |
| Does a paused or starved process count? | No. Its clocks have run, and a crowded machine would restart its node again and again. A setting for it would protect only those who had thought of it. |
| Set the data aside? | No. Most nodes may be frozen in turn. The restart checks the disk as any other does. |
| What does the node send before it hears a timestamp? | A reverted leader could send other entries at the same indexes. So a welcome now has a timestamp behind it, and a dialer hears that first. |
| Use the age of a peer's new process, which began after we last heard its old one? | It bounds our clock too. But two processes that run under one id by mistake would then restart all their peers without end. Not built. |

It costs a restart after each such freeze. If that leaves no trusted majority, beside a region that is
down and not yet fenced, the shards wait as after a crash. A node whose monotonic clock leaps forward
by a second, which the promises rule out, restarts its peers once.

## What is impossible

Without a counter, a revert shows only in a receipt or in a clock that has run. So it goes unnoticed, by
peers that have not heard the machine since its snapshot, in these cases:

- The machine's own clocks count the time since the snapshot, so it is just like one that was suspended, or
  whose process was paused.
- The snapshot is under a second older than the peer's message was long on its way. The model found the
  second half of that: a message that has waited as long as the machine has slept shows no sleep.
- The peer has restarted since the snapshot, so the machine knows nothing of its clock.

Until it hears a peer, a reverted leader may also log entries at indexes that it had used, and send them
over a connection that has carried nothing since the snapshot. To the follower they are a slow message.
After the restart, only a peer that saw its log further on shows that the disk is unfit. Checksums of the
log in Raft's matching could find such a fork, though not say which branch was acknowledged. Not built.

## The tests

- The scenario `reverted_machine_stops_before_it_votes` reverts a process, and fails under the break
  `ReceiptsUnchecked`.
- `reverted_machine_that_looks_frozen_restarts` and `long_freeze_that_is_learnt_of_in_steps_restarts` lose a
  write without their rules, and so does `crates/model/src/reverts.rs`.
- `a_node_that_was_frozen_for_long_makes_up_no_majority_until_it_is_let_in` freezes a real process.
- `a_message_comes_behind_the_newest_receipt_on_a_connection_that_was_idle` and
  `a_dialer_checks_its_receipt_before_it_sends` use real sockets.
- `nodes_say_nothing_more_once_they_are_loaded_from_a_snapshot_and_start_again` runs real nodes on a
  file that stands in for the device.

We have not reverted a real machine, and ours have no such device.
