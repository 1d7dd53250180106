# One account of a disk's room

The invariant is that a node begins no write that its own disk cannot finish. The bugs H1800 to
O1811 in [bugs/](bugs/) came from writers that each spent the same reserve.

## What is built

`Space`, in `storage/src/space.rs`, is the account. The unclaimed room is what the file system calls
free at that moment, less the write buffers, the entries that are yet to be stored, the claims since
the last look, and the reservations of work that is under way.

| Writer | What it asks | If there is no room |
|---|---|---|
| A client's write, a script's source | `growth::of_request`, in the driver | TRYAGAIN |
| A restore, or the stored reply of `KEYS` | The gateway's `Spender`, which leaves 3/8 of the reserve | It waits, or is not stored |
| A long reply under a token | The leader's `Spender`, which leaves the same, or less for a pop | TRYAGAIN |
| A job | `Surroundings::full_disks`, before each step | TRYAGAIN |
| A copy of a shard | A claim for each chunk, which leaves 9/16 of the reserve | It is given up, and pauses |
| The log | A claim for each batch, which leaves 3/16 of the reserve or 256 MiB. Past that it takes a quarter of what is left at most | It waits, and gives up old entries |
| Apply batches and flushes | Whether the write buffers fit | They wait |
| A compaction | Three quarters of the unclaimed room, and it reserves its inputs' size | It is put off |
| A sweep | A third of the unclaimed room, which it reserves | Its step shrinks |
| A purge of the log | It reserves an estimate of what it will copy | It is put off |

Putting a popped element back is exempt from the driver's check, since a refusal would lose it.

A nearly full node tells the others what it can spare, ten times a second. A mere flag would come too
late, since a pipeline can store tens of megabytes between two messages. So each spender takes only
its share of a quarter of that room in a second, and the room falls ever more slowly to nothing.

## What remains

1. **A node that was held, and is needed again, catches up until its last stop.** It stays alive,
   but its shards then lack a majority. If the data that it missed does not fit, nothing can help.
2. **Nodes that share a disk do not see each other's reservations.** The same goes for other
   programs: see [H2304](bugs/H2304-another-program-fills-the-disk.md).
3. **A copy does not know its size in advance,** so one that cannot fit is tried for ever. The
   source could tell it, and `node remove` and `shard move` could refuse.
4. **A restore reserves nothing.** Other programs can take its room after the check, and with
   `--match` so can clients.
5. **The reply of a read across shards counts as 128 KiB,** whatever its size.
6. **The repository has no test on a real small disk.** Its tests fake the free space, so sweeps,
   compactions and restores at the limit were checked only by outside scripts, on 200 to 800 MiB.
