# A full store cannot give back the room of shards that have left

A node has stopped writing for want of room, and six of its eight shards are moved away. It deletes
their replicas, and yet frees nothing in 70 s, so it stays stalled. The other regions serve, and no data
is lost. [O1810](O1810-full-node-keeps-shards-that-have-left.md) had the same symptom and another cause.

The store had been filled by pipelines of 100 `SET`s of 20 kB. These runs are those in which the node
stalled. Three more with untagged keys freed room by themselves before that.

| Program and keys | Stayed full |
|---|---|
| 0.5.0, untagged | 0 of 4 |
| 0.6.0, untagged | 2 of 4 |
| 0.6.0, tagged | 0 of 3 |

## The cause

We looked into one stuck node. It had 39 MiB free, and RocksDB kept logging `Compaction too large`. It
held 102 MB of sorted tables beside 69 MB of blobs. With tagged keys the tables took under 1 MB.

A pipeline of untagged keys now runs as a transaction, so its records are probably what fills those
tables. We have not read them. `Reclaimer::run` asks for one compaction of a discarded range, which
cannot run without room for its inputs, and it does not ask again.

## The fix

RocksDB merges all the flushed files at once, and they had piled up beyond the free room. Every other
compaction of their keys waits for that merge, and so did the reclaimer's flush. `store/tight.rs` now merges
as many of the oldest as fit, and deletes the tables that lie wholly in a discarded set, which needs no room.
The reclaimer keeps a range until its bytes are gone.

Deleting tables can drop a part of the range's tombstone. So the tombstone is flushed first, the part that
covers a copy's note is never touched, and it is written again afterwards.

The test is `discarded_cells_go_though_there_is_room_for_only_a_few_of_their_files`, which frees nothing
without the fix. The first reproducer passed in the one run that stalled its node on quiet cores. On starved cores
three runs gave no verdict that counts: two timed out, and in one the node had too little data to free enough.
