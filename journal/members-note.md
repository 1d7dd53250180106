# The note of members: who may answer for a lost voter

## The problem

After a power cut every replica is doubted, and an election needs an answer from every voter. So
that a lost disk does not stop the shard for good, its node says that the voter is lost. That is
safe only while the voter has not been replaced, since its region then no longer counts as faulty.
[O161](bugs/O161-replaced-replica-counts-as-lost.md) and
[O280](bugs/O280-removed-node-answers-as-lost.md) were two ways in which a node did not know.

## The options

| Option | What became of it |
|---|---|
| Pass the answer through the region's nodes, and note the map's version when drained | This was 0.1.0. A machine that is built anew has no note, and takes an old map. |
| Every voter notes the map's version, a node without a note is silent, and a replacement waits until a majority has noted its map | A sketch without the last rule passed the story. We could not prove the whole, as below. |
| Never answer for a lost voter | Safe, but every power cut that costs a disk would wait for the operator. |
| **Note the log position of each change of members, before acknowledging it** | Chosen. |

The map is a wish, and the log decides who votes, so a version of the map proves the wrong thing.
The majority that noted the map need not be the one that committed the change, and a node that knows
the new map still votes by its old log. With five regions, let B, D and N be replaced in turn, each
while it is dead, and let N have noted only the first of those maps. Two old copies, B and D on
their own disks, and an emptied N then make everybody, once a copy has given N that map.

## The rule

A node writes `onetrip.toml.members` before it acknowledges an entry that changes a shard's members.
For each shard the file has the node's last eight replicas and one position. An emptied node says
that a replica is lost only if the file lists it, and the candidate's log reaches that position.

A committed change was acknowledged by a majority of the old voters, and one of those is no old
copy. If it has its log, Raft makes it refuse a candidate that lacks the change. If it was emptied,
the note does. If it was built anew, it is silent. So a candidate that has everybody has every
committed change, and each lost voter that it counts is still a voter, in a region that is still
faulty.

No replacement waits for anything new, since the note is part of the acknowledgement. The passing of
the answer from node to node is deleted, and with it the wait for the other nodes of the region. So
is the note of a drained node, and the assumption that an emptied node has heard of its successor.

## What failed

The first version noted the entries themselves, and a candidate had to hold each one or be committed
past it. We chose that because of Figure 8 in the Raft paper: an entry of an old term can be
committed late, and its position alone then lets a rival through. Seed 674, one of the first 1,500,
did not settle. A noted entry had been replaced by a later leader's, and the power failed before
that was committed. The cure is to note what Raft would compare: while a change is not yet stored,
the position moves on to the first entry of each later term. One position that never goes back is
then enough, and the emptied node can judge by the request alone.

We also began by writing the file on the worker's thread, before the save. A hung disk would then
have stopped that worker's other leaders from handing off. It is written on the log's thread,
between the sync and its report, and again at each start in case a crash came between the two.

## The cost

- A change of members, or a snapshot, costs the log's thread two more syncs. Other writes cost
  nothing.
- A shard with no sure majority waits for `onetrip trust-disks` if a lost voter's machine has lost
  its note too. The others then hold and hear just what they do in the story of O280.
- It also waits if the lost disk was the only one with the last change. The others cannot know that
  none of them acknowledged that change and then went back to an old copy.
- A node that is emptied before it has once run with this rule has no note.
- An old copy of the note, as in a snapshot of the whole machine, is an old disk like any other.

The break `RetiredCountsAsLost` is gone, since the note now covers its story as well. A retired
replica still stays silent, because we have not shown that its empty list of records is harmless.

## Review

Somebody who had not written this tried to break it, with real processes and 7,000 fresh
`--forgetful` schedules, of which none failed. Nine everyday faults around a dead region ended just
as in 0.1.0. Three things were wrong.

- **A note that was put back undid a write.** We played O280 again, and gave the removed node its
  config's folder from a backup. A read missed the payment. The guide said never to do that, but it
  also says to start a replacement with "the old config", and people back up all of `/etc`. A note
  now names its file's inode and time of creation, so a copy counts as none. The price is that a
  machine whose files were copied is silent until it has run once. A snapshot of a whole disk keeps
  both numbers, and still counts as an old disk.
- **A hung config disk stopped the log, and nobody was told.** The note is saved on the log's
  thread, outside the time that is watched. The node showed as `running` and stayed a witness. It
  now counts as stalled.
- **A note in a folder that had become read-only could stop a node much later.** An idle node
  started well, since it had nothing new to note. It would have exited at the next change of
  members, with every node that was set up alike, just when another had lost its disk. The note is
  now saved at each start, and `serve --check` finds the case.

The simulator excuses a wait when no voter's log reaches what a lost voter's node has noted. That is
the second cost above, but it is judged by the note itself. So a fault that noted too much would
pass there, and only the scenarios and the tests of power cuts with real processes would show it.
