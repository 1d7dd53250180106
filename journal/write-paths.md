# Four ways to acknowledge a write

One build has all four (`write_path`), so they can be compared on the same disks and links.

Plain writes of 750 bytes at 500/s, with the leader in us-east (`onetrip-lab experiment compare`,
saved in `results-before-0.1.0/compare.json`). Medians in ms; our p99 was within 1.4 ms of them, and etcd's
within 7.2.

| | us-east | us-west | eu | asia | sa | mean | WAN bytes | disk bytes | CPU, µs |
|---|---|---|---|---|---|---|---|---|---|
| the floor | 90 | 100 | 140 | 150 | 175 | 131 | | | |
| etcd 3.4 | 92.0 | 162.6 | 182.8 | 242.6 | 207.7 | 178 | | | |
| `raft` | 91.6 | 162.0 | 182.0 | 241.9 | 207.0 | 177 | 4,976 | 4,585 | 1,032 |
| `textbook` | 92.0 | 141.4 | 182.1 | 221.3 | 201.5 | 168 | 7,956 | 9,188 | 1,131 |
| `direct` | 91.5 | 151.7 | 151.7 | 161.7 | 181.6 | 148 | 5,073 | 4,583 | 1,055 |
| `best`: named witnesses | 91.3 | 101.3 | 141.4 | 151.4 | 176.5 | 132 | 6,212 | 7,374 | 1,117 |

Bytes are for one write, over all nodes, heartbeats included. CPU is from `paths --seconds 12`, the
reference workload at 10,000/s. At that rate most of it is wake-ups, so only the differences mean
anything, and they are single runs.

- **Textbook CURP is a poor bargain here.** It gains 9 ms on Raft for 60% more WAN bytes and twice
  the disk. Its fourth witness is so far away that in us-east and eu the Raft commit, which it
  races, comes first.
- **Direct acks are nearly free**: 29 ms for 2% more WAN bytes. So they are our ordered path, and a
  hot key uses nothing else. But they need the log to keep up.
- **Named witnesses gain the last 16 ms**, and 50 in us-west. They also carry writes through a
  stalled log.

## What named witnesses cost

- **Bytes and time.** Against `direct`: 22% more on the WAN, 61% more on disk, 6% more CPU. Against
  `textbook` they save on all three, since three witnesses record a write and not five.
- **State.** One cell for each tag on every replica, holding the tag and one byte; the leader reads
  it for every write. Each client keeps a table of hints, 512 KiB a shard. A pending record took 253
  bytes of RAM beyond its key and value.
- **A move.** A player's first write from a new region took 98, 146, 157, 167 and 188 ms at the
  median, about the ordered path's time. The second was as quick as any. A move cannot finish while
  the log is stalled.
- **Recovery.** Whatever is acknowledged before it is ordered must be run again by the next leader.
  That is the weakest of our figures ([failover.md](failover.md)), and `direct` has no such cost.

## A leader in each player's own region

Plain Raft reaches the floor if the leader is beside the client, as us-east shows above. So one
could give each region its own shards, and keep each player in those. We did not build it; what
follows is reasoning.

It needs no witnesses and no replay, and would cost about what `raft` does. If players never moved
and never met, it would be the better design. But a key's shard would no longer follow from its
name, so it needs a directory of 40 million players, or a region in every key. A move becomes a
transfer of the player's data between shards, where ours changes one byte. A guild's bank would sit
wherever its shard is led, and from asia to a leader in sa is 220 ms before replication begins.
Writes stop when the log stalls. We chose to move the witnesses, which hold nothing for long, and to
leave the data where it is.
