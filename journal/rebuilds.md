# A rebuild that ends under load

[A later change](quick-rebuilds.md) has replaced the turns described here, and made copies resume.

## The problem

A leader sent eight snapshots at once, which shared `snapshot_mb_per_s`. Meanwhile each shard kept
at most its own share of 8 × `log_mb`. A shard that logged more during its copy needed another copy,
and then another. At the studio's size a copy would take 710 s and the log would last 480 s, so a
lost node would never have come back at the peak. Nothing said so.

We showed it on a node scaled down to 0.75 GB: three regions, 32 shards, `log_mb = 16`,
`snapshot_mb_per_s = 10`, one node wiped, and 16,000 writes a second for 180 s. The 32-core machine
was crowded with other work, so the times are rough.

| Build | Shards whole | Snapshots installed | The leader's log, at most |
|---|---|---|---|
| 0.1.0 | 5 of 32 after 173 s, and all only 53 s after the load had ended | 92 | 427 MB |
| This change, first run | All after 82 s, with the load on | 33 | 263 MB |
| This change, second run | All after 82 s, with the load on | 32 | 210 MB |

The data alone takes 75 s at that rate, though leaders that moved to a second node added that node's
rate. The log is smaller than before although nothing bounds it, since fewer shards keep any.

## What we chose

**Keep the log from the start of the copy until the member has caught up, while the disk has room.**
A larger fixed share would only move the size at which rebuilds stop ending.

**Keep none for a copy that waits.** The host now tells the replica when a transfer has its turn.
raft-rs had to be told too. It goes on after the index at which it *asked* for the snapshot, and
that entry is now compacted, so it could ask for a second snapshot at once.

**Send few large shards at a time.** With k copies sharing the rate, each takes k times as long and
k logs are kept, so the log grows with k². Two need a sixteenth of what eight do. But a fixed two
would be a loss elsewhere. Earlier measurements of a cold store gave one stream 15 MB/s and eight 85
MB/s, so two might use only half of the default rate. A third copy therefore begins only if a
quarter of the rate has gone unused for a second, and so on up to eight. Small shards do not wait,
since their time is round trips. We did not measure this part by itself, nor on a cold store. It
saves disk, and the rebuild would end without it.

**Bound a dead or stuck receiver by progress, not by bytes.** The old rule dropped the log once the
member had been silent for one election timeout, so half a second's pause could waste a whole copy.
Now a transfer fails after a minute of standing still, as it always did, and a member that is
catching up is given up after a minute without confirming anything. A receiver that trickles along
is stopped by the disk's reserve alone.

Catching up needed no change. The member is sent twice what the log grows by, so it converges
whenever its link and disk can take more than the load.

## Wrong guesses

- We first kept the list of rebuilds only briefly on a replica that does not lead, counted from the
  member's last progress. A test with a change of leader failed: any restart costs the shard an
  election, the leader is a candidate for a moment, and it dropped a rebuild that had been quiet for
  5 s. The list now lasts for as long as some leader repeats its request.
- We first ended a rebuild once the member counted as caught up, which means at most an election
  timeout behind. The test with real processes has a long timeout, and sent a second snapshot in 8
  runs of 20: the member was still many megabytes behind, and the usual bound cut those off. A
  rebuild now also lasts until what the member lacks would be kept anyway.
- Our first test of catching up proved nothing. Its shard was idle during the copy, so the member
  had caught up the moment that the snapshot arrived.

## What is left

A change of leader still starts a copy anew. In the first run the crowded leader was found slow and
handed its shards off, and one copy that was just ending was made again: that is the 33rd snapshot.
A shard that changes its leader more often than one copy takes is never rebuilt. Copying two shards
at a time makes each copy four times shorter, which helps. The cure is a copy that resumes.

## Review

Somebody who had not written this ran it with five regions, 16 shards of 14 MB, `log_mb = 16`, and
5,000 to 6,000 writes a second.

| Story | Whole, with the load on | Snapshots installed | Too late |
|---|---|---|---|
| The usual leader's node is wiped, and leaders place themselves | After 41 s | 16 | 0 |
| All leaders are moved every 11 s, where a copy takes 5.5 s | After 95 s | 23 | 0 |
| A leader is killed, and later the receiver is paused for 8 s | After 94 s | 24 | 0 |

In the second story each extra snapshot was one that ended within a second of a change of leader.
The new leader had already asked for its own, and does not notice that the old one has arrived. In
the third, so small a `log_mb` keeps no log for an outage, so the pause probably cost shards that
were whole. No shard starved.

We also gave a leader a disk of 1 GB, and a receiver that took 1 MB/s, under 14,000 writes a second.
The first time that room ran short, the log was given up as designed, with 39 MB to spare. The
second time the store had grown to 640 MB, and the disk filled and the node exited. 0.1.0 did the
same 8 s later. A disk that is short of room still keeps 64 allowances for a rebuild, and those
entries hold on to files that are mostly other shards' dead entries: we reckon that 40 MB held 370
MB. We left that, since without those allowances a nearly full disk could rebuild less than in
0.1.0. The cure is to refuse writes before a disk is full.
