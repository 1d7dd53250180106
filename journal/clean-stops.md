# Clean stops in any order

The notes of clean stops had been patched case by case, and each patch opened another wait. Two rules
now stand in for those patches. [The protocol](../docs/protocol/disks.md#clean-stops) describes them.

- **A clean stop loses nothing that the node knew.** Its counts and any note that it has not used go
  into its next note. So no order of clean stops voids one.
- **A majority that is about to end begins nothing that shuts a voter out.** That covers fences,
  elections and readmissions. A crashed voter is shut out anyway.

## Why counts may be on a disk

They were kept in memory so that they could not be rolled back. But a node and its custodians are a
majority, so one of them has a sound disk. That needs three things, and the model
`restarts/notes.rs` has a counterexample for each.

- The counts leave the disk before the node answers. Otherwise a mere crash rolls them back.
- They end when the node is trusted. Otherwise a stale count outlives the fault that made it.
- The operator's word waits for a majority of the node and its custodians, and not for one custodian.

The model confirms a note in one step. The code therefore wants a moment at which all the
custodians' answers held. `restarts/log` has the joint resumption, with several stops.

## What we turned down

| Option | Verdict |
|---|---|
| Fence at every stop, as 0.4.0 did | A region that returns cannot stand in for the stopped one. |
| Fence at every stop, and leave the others a proxy to lift it | It tolerates more crashes, but a joint stop still needs notes, so there would be two mechanisms. |
| Let a node with a note take no part until its custodians have heard it | It would delete `resuming.rs`. But a node whose custodians are gone could not be readmitted by a healthy majority. |
| Name custodians for the whole node | One that shares only some shards voided the note for all. |

## What the seeded stories found

`crates/sim/tests/clean_stops.rs` draws orders of stops, drains, starts and crashes, and requires a
write afterwards. It found H2203, and these waits in the first version of the new rules.

- The first replica to resume used pre-votes that it had been given while it was untrusted, and its
  new term stranded the second.
- A node that had stopped and was back at once counted as crashed.
- A note named a count that the custodian gave up a moment later, on being trusted.
- A bar that only some of the stopped voters had kept them from resuming together.

One race is left. A node that is told to stop just after it has given a pre-vote waits for that
election, but for no more than 2.5 s.
