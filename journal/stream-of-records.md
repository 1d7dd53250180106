# One stream of witness records for each node

This is step 8 of [the new data path](new-data-path.md).

## The problem

In 0.2.0 each witness saved its own records. A round that recorded anything in a shard flushed that
replica, made a save, appended to the shard's group in raft-engine, rewrote the shard's record in
the catalog, and flushed the replica again after the sync. Only then did the worker send the answer.
A batch held under four records with 16 shards, and about one with 256, so all that was paid for
nearly every write, three times over.

We knew from profiles of `scripts/bench-in-ram 40000 9`. The figures here are `perf` samples over
seven seconds of the load, in µs a write, summed over five nodes. The machine was shared with
compilers, and the builds had no link-time optimisation. Like runs differ by 10% and more.

| Build | Shards | Log's thread | Witness | Maps by number | `cpu_us` |
|---|---|---|---|---|---|
| 0.2.0 | 32 | 18.4 | 3.3 | 2.6 | 240 |
| 0.2.0 | 256 | 24.2 | 3.9 | 3.8 | 279 |
| Just before this step | 32 | 11.8 | 2.9 | 2.5 | 204 |
| With it | 32 | 9.8 | 2.7 | 1.0 | 197 |
| Just before this step | 256 | 15.9, 16.8 | 4.7, 4.7 | 4.9, 4.9 | 236, 244 |
| With it | 256 | 11.2, 11.5 | 4.7, 5.2 | 1.2, 1.2 | 222, 234 |

The last four rows ran in alternate pairs. So the step saved about 7 µs with 32 shards, and 10 to 14
with 256. The fall from 0.2.0 before it came from other steps, such as the one pacer and longer
entries. The maps also hold the sessions' replies, and their look-up is now inlined into the
witness's column.

By the profiles, the new maps by themselves saved 2 to 3.5 µs, and the stream the rest. One earlier
pair of runs had the stream without the maps. Those were starved of cores, with medians of 50 to
940 ms over the floor, and showed no gain: 228 against 221 µs with 32 shards, and 245 against 237
with 256. No run was quiet enough to show what the earlier answers gain in latency.

## What was built

**A round's records are one batch**, whatever their shards, and each record names its shard, replica
and term. The batches are the entries of one raft-engine group. Its span is a keyed value of the
catalog, under the head's checksum, so [every guard of the log](write-ahead-log.md) covers it with
no new code. A write that a node only witnesses no longer flushes its replica at all.

**The log's thread sends the answers.** The worker encodes them, and they are queued on the links
when the sync has ended, after the log's sequence number has risen and the members note is saved.

**The stream is dropped by time.** At a tick, a witness tells the disk when its oldest record was
accepted, if that has changed. The disk drops the batches that are older than every such time. A
replica that has said nothing in this run needs everything, so a restart, or a replica that is slow
to open, loses nothing. None of this is saved. The simulator's disk and the real one share the code
(`StreamIndex`).

**A record that lingers is moved** to a batch of its replica's own, after 5 s or once too much has
been streamed behind it. Those batches are exactly what 0.1.0 and 0.2.0 wrote, so their crashed
folders open by code that is still in daily use. Five seconds is longer than a failover, which
therefore writes nothing twice.

**The witness's index is flatter.** A key is a 32-bit hash, a claim takes 12 bytes where it took 24,
and a session is found in one sorted vector where it took a tree and a hash table. A session's
records, and its replies in the state, lie in one queue. Its highest number is kept inline, so
looking for a new write touches no other memory.

## What was weighed

| Option | Why not |
|---|---|
| Keep each shard's saves, and pack them on the log's thread | The storage's interface would not change, but both flushes and the save would remain for each shard and round. |
| Save lingering records again at the head of the stream, as planned | A stalled shard's records would be copied again and again, and the old batches would need a reader that nothing else uses. |
| Point the witness's index into the round's batch, as planned | One record would pin all shards' records of its round, and a witness's memory could not be charged to it. The copy that this saves is part of `Arena::put`, which took 0.2 µs. |
| A file of its own for the stream | Each round would need two syncs. |
| Drop claims in bulk, by sweeping the table | Dropping them one by one took 0.7 µs before the claims shrank, and 0.2 after. A table that also holds dead claims would miss the cache more often. Not built. |
| Keep 64-bit hashes | With 3,000 claims in a shard, 32 bits make a witness refuse about two writes in a million. Each replica has its own seed, so nobody can aim at that. |
| A flat log in place of raft-engine (step 13) | See the last section. |

## Wrong guesses

- **The plan's rule 4 is not needed.** It had a backup's pause hold back the witness's answers. But
  no write completes without its leader's reply, which is held, and the other regions' witnesses
  were never paused. A write whose reply left before the marker is in the log before the marker.
- **The index of keys was not the witness's main cost.** Once the stream was built, the maps by
  sequence number took more than all of the witness's own functions.
- **The first profiles included the creation of the players**, which was over half of all samples
  and made the kernel's share of the log look larger than it is.
- The simulator first began a sync between a round's saves and its records, which a node never does.
  A scenario of one region noticed, since its write lost the fast path.

## How it is checked

The breaks `StreamKeepsOnlyNewRecords`, `StreamForgetsLoadedRecords` and `MovedRecordLosesItsTerm`
each lose a write in a scenario. Over half of the random schedules move records. In
`storage/tests/faults/` the workload's saves now add to the stream, so power cuts, torn writes and
damage meet it too, and a model of its own says exactly which records must be left.

## What is left

**The budget of 8 µs was missed.** The log and the witnesses take about 12.5 µs with 32 shards, and
16 with 256. **The bytes written to disk did not measurably fall.** Fewer catalog records are
written, but each record now names its shard and replica in 9 or 10 bytes.

| What remains with 256 shards | µs | What could be done |
|---|---|---|
| The kernel, much of it copying into the RAM disk and giving it new pages | 4.2 | Write fewer bytes. Each record has its script's source, an estimated 375 bytes a write. |
| Copying into raft-engine's batch, and then into the aligned buffer | 1.8 | A flat log would save the second copy. |
| The rest of the log's thread | 5.3 | It is 3.2 with 32 shards. A save of entries still rewrites its shard's catalog record, which proves that those entries must exist. |
| The witness | 5 | It is probably waiting for memory. The first look at a shard's sessions takes 1.4 µs, and could be fetched ahead. |

Step 13 was not tried, though the log takes over 5 µs. A flat log would leave the first row and
part of the second, so it could save an estimated 3 to 5 µs. Every guard against damage would have
to be built and tested anew for that, beside a reader of the old files.

## Review

The review also covered [entries that refer to records](entries-between-regions.md). It found no way
to lose or double a write.

**The two changes did not fit together in one place.** A record no longer flushed its replica, but
only a flush releases an append that waits for a record. So an entry that had overtaken its record
waited for the next tick or message. A record now flushes its replica while an append is held.

**Three checks needed mending.**

- The simulator called an old disk sound once its log had caught up, though a node rightly still
  gives up one that the operator has trusted. The first mend also exempted fresh disks. The one that
  was kept exempts only trusted ones, as the node's own rule does.
- Nothing caught the break `ProbeConfirmsLaterReads` any more, since the timing of its scenario had
  shifted. The scenario now rules that timing out.
- No scenario caught `PassedOnIsNotWatched`, so one was added.

| What was tried | Outcome |
|---|---|
| Five real nodes under 50 pipelined writers, with the log stalled five times for 2 to 9 s. Three times all were then killed, and started with another number of workers (4, 1, 7, 3). Twice two were killed, once while a third's disk hung. | All 130,362 acknowledged appends were in their places, once each. 54,563 of them had been acknowledged during the stalls. |
| `onetrip-lab check` for 100 s, with only stalls, kills and hung disks | Every promise held. |
| 5,000 uneven writes of JSON a second, while two witnesses lost 80% of their time for 12 s | Four records were missed in all, and no answer was wrong. |
| 6,200 schedules with `--harsh --forgetful` | None failed. Seed 581 had once failed to settle on an unfinished build, and that could not be reproduced. The windows that a flush skips are an unlikely cause, since every tick looks at all of them. |
| The processor time of 200 schedules, side by side with the simulator from before the new data path | It rose from 19.7 to 23.4 s. |
