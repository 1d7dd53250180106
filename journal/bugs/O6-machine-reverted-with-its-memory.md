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

## What is impossible

Take a hypervisor with no counter, and two runs.

1. A client's write reaches A and B, and its copy for C is lost. C is paused for a while.
2. The write reaches A, B and C, and the client is told that it is safe. Before D or E has heard of
   that from C or through others, C is reverted to the moment before the write.

Now A and B fail. C, D and E have the same memory and the same disks in both runs, and C's clock has
jumped alike. In the first run they are a majority that has forgotten nothing, and must serve. So
they serve in the second, without the write.

## The tests

- The scenario `reverted_machine_stops_before_it_votes` reverts a process, and fails under the break
  `ReceiptsUnchecked`.
- `a_message_comes_behind_the_newest_receipt_on_a_connection_that_was_idle` and
  `a_dialer_checks_its_receipt_before_it_sends` use real sockets.
- `nodes_say_nothing_more_once_they_are_loaded_from_a_snapshot_and_start_again` runs real nodes on a
  file that stands in for the device.

We have not reverted a real machine, and ours have no such device.
