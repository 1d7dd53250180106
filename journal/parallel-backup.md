# Backing up and restoring with every node

## The problem

A backup read four neighbouring shards at a time, and neighbours share a node. A restore followed
the file, so it fed those four. All bytes went through the node in `--at`. On 0.2.0, with 761 MB in
three regions and one core a node:

| Nodes a region | Backup | Restore | `verify` |
|---|---|---|---|
| 1 | 11.7 s | 20.5 s | 3.6 s |
| 4 | 10.5 s | 45.0 s | 1.1 s |

So 1.5 TB would take 6 hours to back up, and one restart of a node would end it. `verify` scaled
already. The aim of 30 minutes is 830 MB/s, or 104 MB/s for each of a region's eight nodes.

## Who moves the data

| Option | For and against |
|---|---|
| Each node writes to the folder or to S3 | No machine carries everything. But every node needs the keys or a shared mount, an admin's command would write files on the nodes, and a restore must still gather all half-done trades in one place. Not built. |
| The node in `--at` passes everything on | That node serves players too. It remains the way for addresses that the tool cannot reach. |
| **The tool talks to each node** | One place has the keys, and a folder is as local as a file. The tool's machine needs the bandwidth. |

Nodes compress their pages, and the tool stores them as they come. A backup reads one region only.
All five would give five times the disks, but would send four fifths of the data between regions.

## Outliving a restart

A frozen state lives in a node's memory. A RocksDB checkpoint would survive a restart, but it is of
the whole store at one time, while each shard reaches its marker at another. It also keeps every
file that compaction replaces. We chose to have **every replica** freeze its cells at the marker.
They are the same cells, so a read can go on from any name at any replica, and the state of a backup
is just the next name of each shard. The price is that all regions keep overwritten values meanwhile.
If every replica of a shard restarts, the moment is lost, and the tool begins a new one. A rolling
restart of the whole cluster does that.

A restore notes a bit for each part that it has written, beside the first shard's gate. A count for
each shard was our first thought, but the target may have other shards than the backup. Bits are only
ever set, so a late or repeated note is harmless. A file's records count as parts: the check lists
their offsets, so old files are restored into all shards at once too.

## Room for a backup that follows the feed

The manifest has the feed's cursor, and never changes. Changes can be kept as further files beside
`parts/`, which today's readers ignore. Each shard has its own parts in the order of its cells, so
one player's keys can be found by reading one shard.

## Measured

These are single runs on a crowded virtual machine, with the data in memory. The backup is a folder
of a million reference players, 3 million keys and 1.7 GB. Each node is pinned to one core, and has
32 shards in its region, `memory_mb = 4096` and `snapshot_mb_per_s = 1000`.

| Cluster | Backup | Restore | `verify` |
|---|---|---|---|
| One region, 1 node | 16.9 s | 28.1 s | 8.9 s |
| One region, 4 nodes | 4.3 s | 8.0 s | 2.2 s |
| Three regions, 1 node each | 17.2 s | 35.9 s | 9.7 s |
| Three regions, 4 nodes each | 4.4 s | 13.7 s | 2.6 s |

The last restore gains only 2.6 times. There the tool shared two cores with all the delay proxies,
so its check alone took about 3 s, and the leaders' nodes used 9.8 s of processor each.

By extrapolation, 104 MB/s takes one such core of a node in a backup, and 2.4 in a restore. At
830 MB/s the tool needs two cores for a backup, and seven for a restore, in which it sends
6.6 Gbit/s. Nothing has been run on forty machines, from cold disks, or against Amazon's S3.

With three unpinned nodes and 5,000 writes/s, a backup at 300 MB/s raised the writes' p99 from 75 ms
to between 84 and 89, and their median from 73 ms to 76 at most. None failed.

What each change gained by itself, with the 761 MB of the first table:

- Reading all nodes took a backup of four from 10.5 s to 3.7 s, at a limit of 64 MB/s a node.
- Feeding all shards, each through its own node, took a restore from 20.5 s to 12.6 s with one node
  a region, and from 45.0 s to 5.5 s with four. The new runs read a folder and the old ones a file.
- A restore's writes went to the witnesses, though a shut gate allows no fast path. Without that,
  three regions sent 2.0 to 2.3 times the data in place of 3.1 (on the other data set).

## Wrong guesses

- The nodes' estimate of a backup's size is of their disks, where values are compressed, so the bar
  would have stood at 100% for most of the time. Each page now says how much disk is left to read.
- The test of a slow `verify` often hashed from memory, and so was not slow. It now has the data
  written to files first.
- Holding `idna_adapter` at 1.1 keeps ICU out of the build. But that `cargo update` also moved
  `bindgen` to another `syn`, which builds RocksDB again.

## Review

We ran two tools on one folder five times, once with a crash of the node. Each time one succeeded,
and the backup was whole. The other usually said that a part was missing, since the first had deleted
it, though the real reason was that another run had finished.
