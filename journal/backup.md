# A backup that is consistent across shards

Each shard can be copied exactly as of one log entry; `verify` already did that. But entries chosen
independently do not fit together. One shard's copy can hold a trade's commit while the other's
predates its lock, and then an item exists twice. These options were weighed on paper; only the last
was built.

| Option | Why not, or why |
|---|---|
| Refuse new locks, wait for the old ones to go, copy | A lock's reply would depend on a shard-wide flag, so a replay after a crash could answer differently. Checking afterwards that no lock slipped through takes three marks a shard. Trades stop for seconds, and a dead coordinator holds the backup up. |
| Carry a backup epoch on every transaction step (Lai and Yang) | No pause, but the same replay problem, in every step of the commit protocol. |
| Copy anyhow, keep the log that follows, and repair offline | No pause, but it must understand transactions at the level of log entries, which batch unrelated writes. |
| **Leaders log a marker and withhold their answers until all have** | Needs nothing from the protocol or from transactions. |

The first three also protect only transactions. A game server that debits one key and then credits
another could find just the credit in the backup. The last gives one moment of the whole cluster,
since nothing completes without its leader's answer. The argument is at the top of
`server/src/backup/mod.rs`.

Its price is that single-player writes are held up too, which we had hoped to avoid: once, by at
most the round trip from the backup's node to the furthest leader. The first sketch held back the
leaders' *input*. That is wrong, because a leader also runs requests that it had parked; holding the
*output* covers those. The sketch also lacked the confirmation. Without it, a leader that was
deposed unawares keeps silent while its successor answers.

## Restoring

Cells are written to a running cluster as replicated writes, so the file is needed on one machine
only and the number of shards may change. Leaving half-done transactions for the new cluster to
finish does not work in either order: it meets a lock before its record and aborts a commit, or a
record before its locks and forgets it. So the tool settles them first, in memory, with the ordinary
`Resolve` and `Release` steps.

## Measured

Five regions on one busy 32-core machine, a million players (3 million keys, a 1.66 GiB file),
leaders in us-east and us-west, the reference workload at 10,000 writes/s, single runs:

    onetrip-lab up --dir D --set leader_regions=us-east,us-west
    onetrip-lab preload --cluster D/cluster.json --name x --players 1000000
    onetrip-lab bench --cluster D/cluster.json --rate 10000 --seconds 12 --timeline --preloaded x --players 1000000
    onetrip backup --at 127.0.0.1:7001 --to FILE       # during the benchmark

- The backup took 28 s, which is the default limit of 64 MB/s. No request failed.
- The worst second had a us-east p99 of 166 ms, against 95 and 98 in the two before it. That is
  about the 70 ms between the two leaders' regions.
- The restore, into five idle regions, took 30 s, checking included.

`a_backup_taken_during_trades_restores_with_gold_and_items_conserved` fails, with an item doubled,
if restore skips the write-back. We do not expect it to notice a missing pause: with even delays,
the order to log it reaches the far leader no later than any effect of the near one can. Only a
delayed order would show it, so the pause has a test of its own in `shards/tests/`.
