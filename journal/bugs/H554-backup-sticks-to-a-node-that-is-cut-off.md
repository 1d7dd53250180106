# H554: `backup` and `restore` never got past a first address whose node was cut off

## How it showed

With three addresses in `--at` and the first node cut off, a backup failed after 30 s and a restore
after 120 s.

## The cause

The tool stayed with any node that took its connection
([H21](H21-tool-never-gets-past-a-paused-node.md)).

## The fix

After a failed request, a restore turns to the next address. A backup tries to begin at each.

## The test

`a_backup_and_a_restore_get_past_a_first_node_that_is_cut_off`.

## The cost

A backup that no node can begin takes longer to fail.
