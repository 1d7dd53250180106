# Damaged files, and restarts on slow disks

## An older log file that lost whole batches

**The bug.** raft-engine takes a file that is cut between two batches for a whole one. It then
panicked at the gap, at every start, and the node never set its data aside. If the lost batch had
only replaced entries there would have been no gap, and the replaced entries would have come back
unnoticed.

**Why no check saw it.** The fuzzer cut files at random bytes, which almost never fall between
batches, and damaged the store in only four fixed ways.

- *Turn the panic into setting aside.* That misses the case with no gap. It is kept as a backstop
  while the disk is opened, and has no test, since no known damage now reaches it.
- *A trailer in each finished file.* That costs another fsync at each rotation, while writes wait.
- **Chosen:** note each file's length in `STAMP` when it is closed. Like the LSN it is never
  synced, so it can be missing after a power cut, but never too large.
  `an_older_log_file_that_lost_whole_batches_is_noticed` failed before.

`whatever_befalls_any_file_the_data_is_intact_or_called_damaged` now deletes, empties, zeroes, cuts,
extends and flips every file of the log and the store. It found two more:

- Bytes appended to RocksDB's manifest made its reader loop for ever. We now check the record types
  first.
- A manifest that is cut short is taken for an older one, so a shard's cells vanished with no error
  from the store. The log now records that a replica has cells. A store that only goes back to an
  older apply batch is either replayed from the log, or refused when the replica finds the gap.

By reading, a flipped digit in `FORMAT` looked like another version, which is refused at every
start. The line is now written twice.

## A power cut in a large commit

`storage/tests/power_cut.rs` defines its own `fdatasync`, copies the log at each call, and then
loses a random share of the unsynced blocks. It fails if a commit's batches share one fsync, as they
once did.

## Writes stopped for 26 s after a power cut on slow disks

Five machines of two cores, 90 ms apart, with disks held to 400 operations a second, ran
`bench --rate 1000 --seconds 80 --timeline` beside a `preload`. All lost power once, with 1.0 to 1.5
GB of log. There is one run of each, the rest of the code changed between them, and the machines
vary, so small differences mean nothing.

| Build | Seconds until each node had opened all its replicas | Seconds with no write acknowledged |
|---|---|---|
| Before | 8.4 (two nodes looked at) | 6 |
| Log files read ahead | 7 to 14 (four nodes) | 6 |
| Newest file read through the cache | 17 to 40 | 9 |
| Both | 11 to 24 | not recorded |
| Both, and no replica starts until all are loaded (kept) | 7 to 8, and one node 13 | 10 |

The time goes to four things:

1. Scanning the log, with one small read for each batch, and then fetching the live batches in no
   order: 9 s in the third run. Reading it all in order takes under 4 s.
2. The newest file was read past the page cache, so each of 32 replicas fetched the same batches
   again. In the kept build the disk is idle while replicas load.
   `after_a_restart_the_replicas_fetch_the_batches_that_they_share_only_once` failed before.
3. The first replicas started at once, and their backlogs took the disk and the cores from those
   still loading. The node sends no heartbeats until all are loaded, so the others took it for down.
   This is how a restart came to take 20 to 40 s.
4. raft-engine copies and checks a whole batch to read one entry, so the live log was checked once
   for each replica. We inferred that this was the 3 to 10 s in which the disk was idle. Each
   shard's new leader then has up to 6,500 records to replay, which took up to 15 s more, with
   writes going on slowly meanwhile.

So the long restarts did not recur, but the time with no writes was not shortened. The `preload`
gave up in none of the runs.

### Reading each batch once

A profile of a restart on one machine confirmed the fourth cause: 70% of the first four seconds'
processor time went to copying and checking batches.

- *A cache of batches under raft-engine.* It would save the system call, but not the copies or the
  checksum.
- *A batch for each shard.* That costs every write, to spare a restart.
- **Chosen:** read all replicas' entries in the order of their batches, since raft-engine remembers
  each thread's last batch (`storage/src/log/prefetch.rs`). It does not say where an entry is, so we
  start each read, note the place that it asks our file layer for, and fail it. The order only
  affects speed.

`a_start_reads_the_log_once_however_many_replicas_share_it` allows twice the log's size, and without
the change 27 times its size is read. Three regions with 32 shards were killed 10 to 12 s into a
`preload` on a busy machine, with 1.2 to 2.3 GB of log, and started again. Each figure is one run:

| | Before | Now |
|---|---|---|
| Seconds that a node took to load its replicas | 1.9, 1.6, 0.8 | 0.6, 0.5 |
| Its processor seconds until every shard took writes | 12.8, 12.3, 5.0 | 3.2, 3.6 |
| Seconds from the start until every shard took writes | 8.5, 6.6, 3.3 | 3.9, 4.3 |

Processor time is what the machines of two cores lacked, but their trial has not been repeated
since.

## A review on real processes

Somebody who wrote none of the fixes ran these against b551501, and against the fixes of the two bugs
that came of it, [H820](bugs/H820-a-node-that-set-its-data-aside-forgot-its-signal.md) and
[H821](bugs/H821-a-note-confirmed-late-was-of-no-use.md). No acknowledged write was lost or doubled.

| What was done | What came of it |
|---|---|
| 21 runs of two to five minutes under load, in three and five regions. Nodes got SIGKILL and SIGTERM in any order, disks filled up, and nodes were added, removed and replaced. A minority's files were cut, flipped or deleted, and its folders put back. | The cluster became whole after every round, and `verify` passed. No untouched node set its data aside. Each backup that succeeded restored with all that it had to hold. |
| 111 clean restarts beside a lost minority, about half of them with a paused peer. | Every shard served again without the operator. |
| 275 stops and kills of a single node, under purges and during its starts. | It never called its disk damaged. |
| The streams between nodes, through proxies that reset, flip, repeat, delay and misroute, with 21 wipes. A replacement under faults. | No wrong read, and `verify` passed. |
| A restore, with all nodes killed at its beginning, middle and end, and with one emptied. | It finished, or did so when it was repeated. |
| `node replace` and `trust-disks` after a majority of disks was set aside, in three and five regions. | No read was answered, and no backup was made. |
| 31 folders, made by hand as a power cut could leave them if it reordered the renames of the node file or of setting data aside. | Each mended itself. |

No real power was cut. The reordering of names within `log` and `store` is the work of
[the fault test](bugs/T5-no-test-cut-the-power.md).
