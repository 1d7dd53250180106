# Trusting the write-ahead log

## raft-engine forgives too much

Reading its recovery code showed three ways in which it opens happily after losing synced data:

1. It cuts the newest file off at the first batch that it can't read, wherever in the file that is.
2. It cuts off the last batch of *any* file if that batch's entries fail their checksum.
3. If a file is missing, it ignores all the files before it.

For Raft alone that is already a lost vote. For a witness it is worse: it would answer "I hold
nothing" for a write that it had accepted. Its strict mode is no way out, since it also refuses the
torn write that any power cut can leave. Peers do remember how far our log had got, but their memory
lags by a heartbeat.

| Loss | Guard |
|---|---|
| 1 | After each fsync, the batch's number is written to a second file that is never synced. It can only lag, so a log that ends before it is damaged. |
| 2 | We supply raft-engine's file system, which refuses to cut any file but the newest. |
| 3 | Each batch ends with a checksum of all keyed values, and those say which entries must exist. |

The verdict is written to a `DAMAGED` file, because the first opening has already cut off the
evidence.

`a_damaged_log_is_never_taken_for_a_good_one` flips bits, overwrites, zeroes, truncates and deletes
log files, and requires that the disk either returns all it confirmed or calls itself damaged. It
passed 3,000 rounds (`FUZZ_ROUNDS=3000`). What remains undetectable here: damage to the last batches
*together with* a power cut that also loses the unsynced number. That case is left to the peers.

## What an fsync costs

1,000 appends of 20 kB with `fdatasync`, twice each, on the development machine's ext4:

| File | median, µs | p99, µs | processor time, µs |
|---|---|---|---|
| space reserved with `fallocate` | 301, 305 | 466, 467 | 119, 119 |
| blocks already written | 134, 164 | 259, 284 | 46, 69 |

So old files are reused. They are not filled with zeros in advance: that doubles what a young node
writes, to save 0.15 ms of a 90 ms round trip. [disk-stalls.md](disk-stalls.md) has a later trial of
it.

At 50 to 120 µs each, syncing as fast as the disk allows would spend a third of a core on fsyncs
alone. A busy log therefore starts one every `sync_pace_us` at most, and an idle one at once.

## Two smaller choices

- **Witness batches are entries**, in a group of their own, since raft-engine keeps keyed values in
  memory.
- **Reads retry instead of locking.** A purge can move an entry between its look-up and its read
  (raft-engine's issue 370). A lock would stall a shard for as long as a purge takes.

## Restarting

A node killed with 1.6 GB in its store and 2.2 GB of log files was running its 32 replicas again 2.1
s after it started, by its own log. The files were in the page cache. Neither the log nor the part
of it that is replayed grows with the data: the store is flushed after 256 MB of entries at most.
