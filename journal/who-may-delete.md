# Who may delete stored data

## The problem

Release 0.6.0 [deleted live shards](bugs/D7350-resumed-copy-is-deleted-on-a-tight-disk.md). Any code of the store could delete any
set of cells by its number, and a start took each gap between the numbers in use for dead. That was harmless while a dead range was
only compacted. It became a loss when a later change deleted such a range's tables.

## Options

| Option | Outcome |
|---|---|
| Count unfinished copies as in use | It mends the one case, and leaves the next caller free to make the same mistake. |
| Reclaim only what this process has discarded | It leaks every set whose tombstone was written before a restart. |
| At a start, discard the sets that the tables' ends name | It misses small sets inside a table, of which a node with over 128 replicas has many. |
| Let the replica's worker discard, as before, but with a token | The worker would have to be trusted to wait for the log's sync. |
| **Have the log's writer give sets up, and count their readers** | Chosen. `Disk::discard` is gone, and no caller outside the store can delete a set that the log names. |

`storage/src/store/sets.rs` has the proofs. `Unnamed` is the right to give a set up. It belongs to a `Staged`, or comes from the log's
writer once a record without that set is synced. Views, frozen copies and queued batches each hold a `Lease`. The last lease of a set that
was given up yields a `Dead`, its tombstone yields a `Deleted`, and only that lets tables be deleted.

A start still makes a `Deleted` of each gap, but on other evidence: the walk has found no cell there, the log names no set there, and new
sets get higher numbers. Deleting such a range can change no read. The old code also noted its gaps before it had checked that the walk
had ended without an error, and before the tombstones of unnamed sets were written.

## If a set is lost all the same

`storage/src/store/loss.rs` looks for a set's state cell before each apply batch and each frozen copy, and for a copy's note before it
is replaced. A view looks for it after any read that may have met a deletion of a set. Without it the folder is marked as damaged, the node
stops, and the next start quarantines it and catches up. That costs one read for each batch, and two atomic loads for each read of a view.

It does not find single lost cells, or a set that 0.6.0 has emptied and then given a new state cell. Only `onetrip verify` finds those.

## Every path that deletes or rewrites

Paths are under `crates/storage/src/`, unless they begin with another crate.

| What | Where | Why nothing needed is lost |
|---|---|---|
| A set's tombstone | `Database::write_tombstone` | It takes a `Dead`. |
| A set's tables, on a tight disk | `store/tight.rs` | It takes a `Deleted`, and only tables with both ends inside one such set. The note's tombstone stays. |
| Single cells of a replica | `store/apply.rs` | They are the effects of committed entries, written under a `Lease` and that set's prefix. |
| Cells of an unfinished copy | `Staged::delete` and `retain` | The `Staged` holds the `Unnamed`, so the log does not name them. A lower position is noted first. |
| Tables and blob files that are compacted or swept | `store/reclaim.rs`, `garbage.rs`, `tight.rs` | RocksDB keeps whatever a read or a snapshot can see, so any range is safe. |
| Half-written blob files | `store/torn_blobs.rs` | They have no footer, the manifest does not name them, and no job is writing them. |
| Half-written tables of a copy | `store/tables.rs` | The store never had them, and the note that would claim them waits for the table. |
| A torn end of the manifest, and manifests that `CURRENT` never named | `store/manifest.rs` | `vetting.rs` then refuses the store unless the log can replay what it lacks, and `originals.rs` undoes a cut. |
| Files that the manifest does not name | RocksDB, as it opens | It opens for writing only after that vetting. |
| All files of a store that was never finished | `clear` in `store/mod.rs` | There is no `FORMAT`, the log has no batch, and the store has no table. |
| Lists of hot cells | `store/hot_cells.rs` | They are hints. |
| A replica's old entries | `Writer::compact_entries` | The replica gives up only what the store has flushed, and the feed's holds come first. |
| Entries that Raft replaces, or a snapshot, or a removal | `log/writer.rs` | They go in the same synced batch as the record that gives them up. |
| Witness records | `log/writer.rs` | Every replica has said that it no longer needs their batch. |
| Groups that no record names, and backfills | `Catalog::drop_unnamed`, `drop_backfill` | The catalog has passed its checksum and its watermark. An installed backfill is no longer listed. |
| Old files of the log | `log/purging.rs`, `log/erasing.rs` | raft-engine has synced copies of all that its index has there. Erasure waits until every batch of those files is indexed. |
| Spare files, and files before a gap | `log/space.rs`, `Log::open` | They have left the log, or the catalog is whole without them. A reused file's old batches fail their signature. |
| A torn end of the newest log file | `log/files.rs` | `log/watermarks.rs` refuses the log if a synced batch went with it. |
| Shortening deleted files | `delete_scheduler.rs` | The file has no name left, and the folder is synced. |
| A damaged folder's contents | `server/src/serve/folder.rs` | They are moved, not deleted. |
| Quarantined copies | The same | The node has caught up, and the latest stays. |
| A quarantined store and log | `server/src/serve/quarantine.rs` | A copy lacks room, and every shard has a leader that serves. |
| Stray cells of the expiry index | `commands/src/keyspace/strays.rs` | They go through the log, and their key has no time to live at that index. |

Only the first two rest on types that exist for this purpose. The others rest on the order of calls in one module each, which the tests in
`storage/tests/faults/` cut at every kind of system call.

## What the tests find

The model there now has copies that outlast a crash, spells of a tight disk, backups, compactions and rounds of erasure. It compares every
cell as it runs and at each start, and at last searches the files for every entry and value that is no longer needed.

| Rule switched off | What failed |
|---|---|
| Unfinished copies are no gaps | 3 of the model's 6 seeds. Two halted with a lost shard, and one had lost a copy before it was installed. A test in `room.rs` fails each time. |
| Entries from before a restart count as live | Both tests of a long log in `room.rs`, with a full disk. The model's logs are too short for that. |
| Erasure waits for the write that is under way | `a_write_that_is_indexed_during_a_round_does_not_count_as_copied`, which forces the moment. |
| Every third round sweeps the blob files | Nothing in 3 seeds, since their garbage starts sweeps anyway. |

Our first model took the room of a tight disk too small. The log then waited, and gave up old entries ahead of its batch, as it is meant to.
The model now allows that state. It also expected replaced entries to be erased at once, but they stay until the log has moved past them.

## What these changes cost

We compared the programs from before these fixes with those after them, which also no longer divide a compaction among threads. One node with
`memory_mb = 1000` had six crowded cores and a RAM disk, and loaded players of 50 JSON keys.

| | Before | After |
|---|---|---|
| Loading 3.7 GB, in turns | 51 and 55 s | 55 and 56 s |
| The largest that the store was meanwhile | 2.2 and 1.8 GB | 1.9 and 2.1 GB |
| Loading 2.2 GB, and then µs a write at 25,000 a second | 26 s, 127 | 28 s, 135 |
| Side by side on the same cores: loading 1.9 GB | 31 s | 34 s |
| Compactions' processor time by the end of that load | 21.1 s | 11.5 s |
| Compactions, applying and flushes, after 40 s more of players | 23.5, 6.7 and 6.2 s | 23.5, 6.7 and 6.2 s |

So the store does the same work, but its compactions finish later. Loads were 1 to 9% slower, with the shards' threads as their limit, and we
did not find which change that is from. On forty machines a write took 214 µs and 7,992 bytes of disk before, and 215 and 219 µs and 7,726
and 7,979 bytes after. Nothing was taken back. One thread merges all flushed files, which should limit a load once a node has the
cores for more than about 150 MB/s. The trial at the full size loaded 42 MB/s a node. A store that exceeds the page cache was not tried.
