# Faults that do not heal: hung disks and links that are down

A review found three outages, each caused by a fault in a minority and lasting as long as it did.

| Outage | Cause |
|---|---|
| A leader whose disk hung kept leading, and no write succeeded once its log's tail was full. | Raft's heartbeats need no disk, so no follower ever stood. A hung follower answers them too, so it stayed a named witness. |
| With only us-east to eu down, no write from eu succeeded. | Clients talk to the leader directly. The leader took eu's silence for death, and placed itself for the other four. |
| A pinned region that reached only one other was handed the lead again and again. | The leader knew that *it* reached its successor, but not whom the successor reached. |

**Why our checks missed them.** Both the simulator and `onetrip-lab check` healed every fault before
they asked for progress, and no fault lasted more than 13 s. The lab could not cut one link, and
only a test of safety could hang a disk.

## The design

Each node judges only itself: its condition, and the peers with which heartbeats do not pass both
ways (`protocol/src/health.rs`, `node/monitor.rs`). It says so in its heartbeats. A leader counts a
link that is down as a second longer, which is all that the choice of witnesses needs, and ranks
regions first by how many others they reach, before `leader_regions` and before distance.

| Other option | Why not |
|---|---|
| Relay round a link that is down | A second data path, used only when things are already bad. |
| Let a stalled node fall silent, or exit | It costs an election and a replay where a handoff needs neither. If every disk is slow at once, it stops the cluster. |
| Let each leader judge its followers | Two leaders see different things, and can hand a shard back and forth. What a node says of itself is the same for all who hear it. |

A stalled leader can still hand over, since its last entry need only reach its successor. If it
cannot (its barrier is not committed, or members are changing), it steps down after an election
timeout, but only if another voter has a working majority.

The node's thread used to save the node file ten times a second, so a hung disk stopped the very
heartbeats that had to report it. Those saves now have a thread of their own. A new cluster map is
still saved in line, so a leader also watches its own log.

## What went wrong on the way

- The simulator's new stage failed 4 of its first 3,000 schedules. With one follower hung and two
  links down, the leader had no quorum for its log, yet Raft's own check of a quorum was content
  with the hung follower's heartbeats. Such a leader now counts as unable to commit too.
- When every store stalled at once, the leader knew of its own first and handed over to a node as
  stalled as itself. It now waits a quarter of a second for the others' news.
- With three of seven regions down, the news of their deaths moved the next three candidates forward
  together, and they split the vote twice (`--harsh`, seed 581). A follower now keeps its place in
  the order from when the leader is overdue until it stands.
- Two of the new checks passed on the old server. The pinned region needs a minute to start
  flapping, and direct acknowledgements hide a hung leader until its tail is full. So that test runs
  for 100 s, and the episode also asks who leads.
- Scenario `learners_do_not_count` stalled the leader's store for 3 s, which now moves the lead. It
  does not need the stall, and still catches its break.

## Elections with no vote to spare

Two schedules in several hundred thousand broke the promise of progress. Any change makes another
schedule of a seed, so we replayed each at the commit that found it, and switched the fixes on only
when its lasting faults began. Both then pass, and each fix has a scenario that failed before.

**A hung voter misled the candidate** (seed 5102522, `--restless`). One node of seven was dead, one
cut off and one hung, so all four others had to agree. The hung one answered a pre-vote with two
entries that the candidate lacked ([pre-vote catch-up](failover.md#with-a-backlog)). That counts as
a pre-vote, but unlike Raft's own answers it did not wait for the disk. The candidate went ahead,
and was refused by a voter that had two more. Nobody can be caught up once the term has moved on,
and that voter's turn to stand came last. Two things changed, and the seed now has a leader after
3.2 s instead of 5.6.

- The entries wait for the sending voter's disk, as its vote will.
- A hung disk with nothing to save still grants a pre-vote. So a voter that refuses its vote to a
  shorter log campaigns next, whatever its rank.

We did not make candidates ignore nodes that call themselves stalled. A node whose store alone is
stuck can vote, and may be needed.

**A slow node was deposed before its first answers came** (seed 4206543). Its round trip to a
majority took 305 ms, and the election timeout was 300. A leader that is under way survives that,
since answers arrive in a steady stream. But Raft first checks for a quorum one timeout after a
leader begins. Each successor then handed the lead back, because the slow node was near and did not
call itself slow. A new leader now passes that first check unasked. The price is that a leader which
is cut off just as it begins steps down one timeout later. No promise rests on that check.

Two nodes of five that were equally slow used to keep the lead, since each was the other's measure of
what is usual. That is [fixed for disks](bugs/O3906-smaller-faults.md). Queues are still compared with
the peers' upper quartile, or [the chase](placement.md#slow-nodes) would be back under an overload.

## The lab's hung disk

`ptrace` would cost nothing when unused, but slows every system call while attached, which would
spoil a disk that is only slow. A FUSE or device-mapper layer needs privileges, and changes what an
`fsync` costs. So the lab preloads a library that reads a flag from shared memory before and after
each call that changes a file. That adds about 40 ns to a call (a loop of writes to `/dev/null`,
best of 15, three times over). A test lists the data folder twice during a hang, to show that
nothing gets past it.

## Tests that failed before

At a102b47, all three tests of `sim/tests/gray_failures.rs` fail, and so does `onetrip-lab check`
with `--episodes cut-link` or `hang-disk`.
