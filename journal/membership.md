# Changing members with the fast path open

**Problem.** The fast path counts witnesses, so the set of voters must not change under it. And
moving a shard must add under 25 ms to p99. In the leaders' region every move also moves a leader.

## What we tried

1. **Pause the fast path, change members, resume in a new term**, as the starting design has it. An
   election for every shard that moves. Not built.
2. **Pause, replace, and resume in the same term**, with a handoff by election if the leader itself
   is replaced. Built first. For four commits, some 360 ms, the shard's requests waited for the
   leader's commit, and the handoff added a vote and a repeat of every request under way.
3. **Rest 3 s between moves**, so that fewer than 1% of the writes meet one. It made adding a node
   take 68 s and still missed. Removed.
4. **Leave the region out of every quorum during its replacement.** Free if its voter is dead, but a
   live one's players would lose their nearest witness. Not built, though 5 comes to the same when
   the voter is dead.
5. **Incoming voters, and a term that is passed on.** Kept.

At 50,000 writes/s with data on a RAM disk, on a machine that was also compiling. The p99 of
players' writes, in ms:

| | | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|---|
| `add-node`, 2 and 3 | before | 97 | 107 | 148 | 159 | 182 |
| | moving | 105 | 165 | 198 | 336 | 221 |
| | a second with a move in it | 267 | 319 | 334 | 470 | 431 |
| `add-node`, 5 | before | 100 | 111 | 151 | 162 | 186 |
| | moving | 102 | 114 | 153 | 164 | 186 |
| `replace-node`, 2 | before | 100 | 109 | 150 | 161 | |
| | moving | 101 | 166 | 186 | 246 | |
| `replace-node`, 5 | before | 93 | 103 | 143 | 154 | |
| | moving | 95 | 104 | 144 | 156 | |

Three other runs of `add-node` with 5 missed by far, two of them with refusals. In each the lab's
own delay proxies ran late too, and in two the latencies were already raised before the first move.
We put that down to other jobs on the machine, but did not record them.
[earlier-results.md](earlier-results.md) has the runs on a quiet machine and a real disk.

## Incoming voters

The newcomer stands next to the voter that it replaces, so waiting for both costs no time. While
Raft is in its joint configuration, a region has answered only when both have
(`leader/membership/replacement.rs`, `client/seats.rs`). Such a quorum is one of the old voters and
of the new, for witnesses, direct acknowledgements and reads alike, so there is nothing to pause.

- The incoming voter is announced half a second before it counts. Otherwise the writes already on
  their way would not have been sent to it.
- A new leader asks the incoming voter for records once Raft has made it a voter. Asking the old
  voter would be as safe, but it may be gone, and with one region recovery would never end.
- The model's first counterexample was its own: it had one entry for the replacement, where Raft has
  two. With one, a new leader could have the whole replacement in its log and still ask the old
  voter. With two it cannot, because the second entry brings the first one's commit with it. The
  rule rests on that.

## Passing the term on

With the pause gone, the election was what remained: a round trip with no leader, and every accept
under way void. But a vote only finds a replica with the whole log, and makes sure that one replica
writes each index of a term. A live leader can see to both: its last entry names its transferee, who
goes on in the same term (`replica/succession.rs`). The old leader forwards what still reaches it,
so no client sends anything twice. It costs one fsync, and then one commit during which writes
complete by direct acknowledgements.

- The danger is a transferee that leads, loses its unsynced entries in a crash, and leads again. So
  only the process that saved the entry may begin.
- The transferee is told how far each follower has got. Raft would otherwise probe for a round trip,
  during which no entry flows.
- The transferee does not know which keys the inherited entries touched, hence the one slow commit.
  Passing that along too would save us-west's players 50 ms for 90 ms of one shard's writes. Not
  built.

Every other handoff now works this way too; see [failover.md](failover.md).
