# D20: a cursor from beyond the log's end skipped changes

## How it showed

A cluster's disks all went back to an earlier copy. `onetrip feed` then exited 0, and printed none
of 20 new writes.

## The cause

A replica that had not reached the cursor was taken to lag.

## The fix

Such a replica now says so, and the others are asked. If none has reached the cursor, the leader
commits a fence, which is behind every entry that was ever committed. A cursor that is not before it
gets `FEEDGAP`. The tool also compares its cursor with its own `FEED NOW`.

That left a cursor which the new log had overtaken. Terms repeat after a rollback, and so can whole
entries, such as fences, so neither a term nor the checksum of one entry will do. Each leader now
begins its first entry with a random number. From those, and from the empty entries that begin terms,
each entry gets a *history id* (`crates/protocol/src/lineage.rs`). A cursor has one for each shard,
and one that differs from the replica's gets `FEEDGAP`.

The replicated state has the last 64 changes of the id, so the check needs no old entry, and
snapshots and backups carry it. Older ids are in cells: see the review below.

## The test

`a_cursor_from_beyond_the_logs_end_is_refused`, and
`a_cursor_that_a_rolled_back_log_has_overtaken_is_refused`, which has cursors from `FEED NOW`,
`FEED READ` and a backup, and one from before the copy that must go on.

## The cost

A read whose cursor is ahead of the local replica, as it can be just after `FEED NOW`, takes one
more round trip to another region. Each replica decodes the first operation of each entry once more.
The state grows by up to 600 bytes, and a cursor by 9 characters for each shard. Nodes' answers about
the feed, the state and a backup's summary have new forms: wire 12, format 9 and backup format 4.

## The review

A rolled-back cursor that was older than the state's 64 changes was served until it reached them, so
it skipped changes before it got `FEEDGAP`. Now each replica writes a cell for each id that has been
succeeded, and such a cursor is checked against that before anything is read. The test is
`cursors_from_many_elections_ago_are_checked_before_anything_is_read`, which also has a sound cursor
of that age.

That costs each shard two cells of about 25 bytes for each election. They are never deleted, since
replicas keep different lengths of the log and their cells must be alike. Backups do not carry them.

Backups of b542b10 and f25aecf passed `--check` and were restored with every key. A backup under
load and the feed after it, through a failover, had each increment once.

A read with `UNTIL` could pass these checks by: [W680](W680-until-hides-a-rolled-back-cursor.md).
