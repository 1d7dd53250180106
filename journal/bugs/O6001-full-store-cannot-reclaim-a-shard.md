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

## What to try

Delete the files that lie wholly in a discarded range, which needs no room. Compact the rest in pieces
that fit, and keep a range until its bytes are gone. The project has no test of this yet.
