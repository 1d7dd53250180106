# O6: a virtual machine that is reverted with its memory is not noticed

## How it showed

It was found by reading. The operator's guide said that a node notices "a restored VM snapshot". But
a disk is checked only when a process starts, and a snapshot that includes memory resumes the old
process, which has forgotten whatever it promised after the snapshot.

## The cause

No protocol can always notice this and still serve while a minority is down. Take two runs.

1. A client's write reaches A and B, and its copy for C is lost. C is paused for a while.
2. The write reaches A, B and C, and the client is told that it is safe. Before any other node has
   heard from C, it is reverted to the moment before the write.

Now A and B fail. C, D and E have the same memory and the same disks in both runs, and C's clock has
jumped alike. In the first run they are a majority that has forgotten nothing, and must serve. So
they serve in the second, without the write.

Peers could notice a revert that goes far back, by a log sequence number that falls within one
process. But the reverted process votes and answers before it hears from them, and to make it ask
first would be to treat every pause as a restart. Only the hypervisor knows the difference. Some
expose a generation id, but a revert can fall between reading that id and acting on it.

## The fix

No full one is possible. PROMISES.md now lists this among its assumptions, and the
operator's guide says that a snapshot means one of the disk alone, and how to revert a machine
safely.

A review found the argument sound, but saw that even a revert of hours went unnoticed while a shard
had no leader. Every heartbeat carries the marks of all nodes, the receiver's included. A node that
finds there that this very process has reported a later log than it has now sets its data aside. An
election takes two round trips, so a voter's heartbeat will usually come first. Nothing ensures that.

## The test

`a_node_that_is_reverted_with_its_memory_stops_at_the_first_word_of_a_peer_that_knows`, on nodes
without shards. We have not reverted a real machine.

## The cost

None.
