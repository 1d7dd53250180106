# Deleted data: its space, and its last trace

## The problem

Thirty hashes of 10 MB were deleted from among 400,000 small keys, and no space had come back after 15
minutes. RocksDB compacts when levels grow, and tombstones hardly make them grow. And a deleted address
stayed in a quiet node's files for ever, since everything that frees files went by size.

## Space

| Option | Outcome |
|---|---|
| RocksDB's collector of dense tombstones | Not built. Tokens and the expiry index would trip it all the time, and 30 tombstones of large strings never would. |
| Spend a fixed share of the time on pushing tombstones down | Not built. It costs every busy node that share, for nothing. |
| Have the leader log the sizes | Not built. It changes the log, for an estimate. |
| **Look up a few of the cells that each batch deletes** | Chosen. A range is compacted once a tenth of it is deleted. The look-ups take 3% of the applying thread at most. |

A restart forgets the estimates. What they stood for then waits for erasure.

## Erasure

It goes in rounds of an eighth of `erase_within_s`.

| Where a value lingers | What removes it |
|---|---|
| Tables | RocksDB's `ttl`, which takes old upper files down to the last level. Untouched files there are not rewritten. |
| Tables of the last level that a backup has kept | The release of a snapshot, each round. |
| The expiry index, after a life was extended | The leader walks it, each round. |
| Blob files | A sweep of all of them, every third round. A start goes on with it. |
| The manifest, which names the ends of dead tables | A new one, each round. |
| The log that is retained for followers | Each round gives up what the last had found committed. |
| The log's last entry, which stays for its term | The leader logs an empty one. |
| Dead batches, purges' copies and spare files | raft-engine's forced rewrites, of the files that the last round found. |

Keeping the log for a member that is away would have been kinder to it. But one dead node would then have
stopped erasure on all the others. The default of a week keeps the log for 21 hours at least.

The test searches every file of three nodes for six values. Its first run found one that we had only suspected:
the reply of a `GETDEL`, which the shard kept as the last of its session. A client confirms a reply only with
its next write, and dropping one sooner could cost a repeat its answer. The manual gives that time.

## A race that could have lost a write

`a_power_cut_in_a_round_of_erasure_is_no_damage` failed once on a crowded machine, with a panic in raft-engine. The
call that rewrites old files is meant for tests. Unlike an ordinary purge, it does not spare a file whose last batch has
been written but not yet indexed. So it deleted that file, and the panic stopped the write from being confirmed. The
round now copies first, and then keeps writes out while it copies the rest and deletes the files. `storage/tests/faults/erasing.rs`
forces that interleaving, by stopping the writer at each of its readings of the clock.

## Restarts

Under a kill every 10 s, a name once stayed 3 s too long. A round was saved as done while its work on the log and on
blob files was still to come, so a kill could lose it. A node that starts within ten minutes of a round now repeats that work.
We have not repeated the run.

## All nodes at once

A review pointed out that rounds counted from a node's first start, so nodes that were started together all rewrote their files at
the same time, and no quorum could leave the slow one out. Each round now comes up to a tenth early, by the node's seed, so the nodes drift
apart (`nodes_that_start_together_have_their_rounds_apart_and_none_late`). That costs up to one more round in `erase_within_s`.

We could not show the harm. With a round every 8 s on stores of 1.2 GB, three nodes took two and a half times the processor time, and
the slowest write of each second was 110 to 240 ms with the change and 150 to 230 without. Each is one run on a RAM disk, and rounds so short
run into each other anyway.
