# A resumed copy must know its history

## The problem

A review suspected that a copy of a shard could diverge if it was resumed after `onetrip
trust-disks` had given up committed entries. The suspicion was right. The copy's note held the name
of the next key and two indexes. A new source sent again only the keys that its own log had changed
after the noted index. If the cluster had gone back and grown again, a key that the lost entries had
written stayed in the copy, and in no other replica. The stream's hash covers only one source's
parts, the state cell comes whole from the last source, and the leader's grant names only an index.
So nothing noticed, until `onetrip verify` or a read under that replica's lead.

It takes an operator who trusts old disks, which gives up writes anyway. But the replicas must still
end alike.

## The options

| Option | Verdict |
|---|---|
| Note the leader's term | Terms repeat after the disks have gone back, just as indexes do. |
| Drop interrupted copies on `trust-disks` | The receiver may be down then, or may not be one of the nodes that wait. |
| A new message with the history id | Right, but 0.3.0 could not read it, so it would have to wait for the active version. |
| **Send a state cell with only the index and the lineage, ahead of the keys** | Chosen. A receiver of 0.3.0 holds a state cell back and overwrites it with the last one, so no form changes. |

The history ids are those that the feed's cursors already use. The receiver stores the newest behind
its note, and each later source must have the same id at that index. Otherwise the copy begins anew.
So does a copy that breaks off from a source of 0.3.0, which names its history only at the end, and
one that has missed more than about 32 elections.

## The test

`a_copy_is_resumed_only_from_the_log_that_it_began_with` interrupts a copy on a real store, opens it
again, and shows it both kinds of source. The divergence itself was traced in the code, and was not
played on real processes.
