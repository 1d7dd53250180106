# D15: a restore overwrote writes that were acknowledged during it

## How it showed

During a restore, `GET` answered nil for a wallet of 100, and `INCRBY 50` answered 50. The restore
then overwrote the key and exited 0. One that broke off left half a backup in service.

## The cause

A shard's gate shut out other restores, but no user. The check that the cluster was empty also came
before the gates, so a write could slip in between.

## The fix

The gate is now a cell that the leader keeps in memory, and users' commands are refused while it is
shut. A restore reserves every gate, checks that the shards are empty, writes, and then opens them.
Each change names the state that it replaces, so a late repeat does nothing. The gates record the
file's checksum, so the same file can be restored again after a break. A backup of a half-restored
cluster fails, and no key expires while it may be there in part.

A change of the gate bears on every key. So the fast path is closed until its opening is committed,
and a new leader replays its whole backlog first.

We weighed holding requests until the end. They would time out as `UNKNOWN`, and be applied to the
restored data much later.

## The test

`a_restore_that_breaks_off_keeps_users_out_until_it_is_run_again`,
`users_are_kept_out_of_half_a_restore_by_every_leader`, and three scenarios, which catch the breaks
`GateBeforeReplay` and `FastBehindGate`.

`a_finished_restore_is_seen_by_a_leader_that_serves_while_it_replays` used to set itself up with a
restore's writes on the fast path, which no longer exist. It now commits them, and keeps the rest of
its story.

## The cost

A restore's writes take the ordered path, and it begins with about six more round trips. Every other
request pays one comparison. The restore's requests and the store have a new form, but the backup
file has not changed.

## The review

A backup made by b542b10 was restored while clients read and wrote, and while the tool, one node or
all nodes were killed. No client saw a part of it, and a second run finished it, also after a node
had been replaced and another emptied in between. Two runs at once left a cluster half shut (D100),
and a file that was replaced meanwhile could be mixed in (D101).

As it was changed, `a_finished_restore_is_seen_by_a_leader_that_serves_while_it_replays` passed even
if restored cells took the fast path. It now checks that they wait for the log.
