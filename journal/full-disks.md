# One account of a disk's room

The invariant is that a node begins no write that its own disk cannot finish. The bugs H1800 to
O1811 in [bugs/](bugs/) came from writers that each spent the same reserve.

## What is built

`Space`, in `storage/src/space.rs`, is the account. The unclaimed room is what the file system calls
free at that moment, less the write buffers, the claims since the last look, and the reservations of
work that is under way.

| Writer | What it asks | If there is no room |
|---|---|---|
| A client's write, a script's source, a restore | `Command::may_grow`, in the driver | TRYAGAIN |
| A job | `Surroundings::has_full_disks`, before each step | TRYAGAIN |
| A copy of a shard | A claim for each chunk, which leaves 9/16 of the reserve | It is given up, and pauses |
| The log | A claim for each batch, which leaves 3/16 of the reserve or 256 MiB, and half of that if a queued change gives space back | It waits |
| Apply batches and flushes | Whether the write buffers fit | They wait |
| A compaction | Three quarters of the unclaimed room, and it reserves its inputs' size | It is put off |
| A sweep | A third of the unclaimed room, which it reserves | Its step shrinks |
| A purge of the log | It reserves an estimate of what it will copy | It is put off |

Putting a popped element back is exempt from the driver's check, since a refusal would lose it.

## What remains

First comes [the stall after a rollback](bugs/H1800-rollback-fills-the-disk.md#what-is-still-open):
the account misses entries that are logged and not yet queued for the store. The rest follows.

1. **A restore should check for room before it clears anything.** One that cannot fit now fails with
   the gates shut, and must be run again on larger disks. Each node's report needs its free bytes.
2. **A pipeline that reads values and removes is refused** under a token. The leader could instead
   judge the size of the reply, and refuse only large ones.
3. **Pops and GETDEL under tokens store what they take** until the token ends. Enough of them bring
   a majority to its last stop, where reads and deletions wait for the operator. A second message,
   for a disk that is running out, would let gateways refuse them before that.
4. **A node that was held, and is needed again, catches up until its last stop.** It stays alive,
   but its shards then lack a majority. The changes that give up entries or a replica wait behind
   the queued saves, which may not fit in the margin of a disk of a few hundred MiB. They could
   overtake, if the log claimed its room before it built a batch. raft-engine's
   `must_purge_all_stale` is no way out, since it drops tombstones.
5. **Nodes that share a disk do not see each other's reservations.** A running compaction can still
   meet a full disk, which ends the node. RocksDB can resume after that error, and the alarm could
   leave it to do so.
6. **A copy does not know its size in advance,** so one that cannot fit is tried for ever. The
   source could tell it, and `node remove` and `shard move` could refuse.
7. **Deleting less than a fifth may give no room back.** While shards are full, a sweep could begin
   with less garbage.
8. **A store that is overwritten evenly can grow to 2.4 times its data** on a machine with no idle
   core. See [garbage.md](garbage.md). It then refuses writes early.
9. **The repository has no test on a real small disk.** Its tests fake the free space, so sweeps,
   compactions and restores at the limit were checked only by outside scripts, on 400 to 800 MiB.
