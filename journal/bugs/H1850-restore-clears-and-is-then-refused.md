# H1850: A restore clears a nearly full cluster, and is then refused

## How it showed

A test of the fixes for full disks left 31 MiB free beside other files. `restore --replace` cleared
the cluster, and could not write one key. 0.4.0 finished.

## The cause

A restore's writes counted as growth, but nothing checked for room before the clearing.

## The fix

The tool asks each node for its capacity before it begins. The size of the cells would refuse
compressible backups that fit, so in doubt it writes a sample to a trial store. A restore that has
begun may use [the room that can be spared](../full-disks.md).

## The test

`a_restore_on_nearly_full_disks_either_ends_or_changes_nothing`.

## The cost

A backup that fits with under a tenth to spare is refused. One from a pipe cannot be sampled, and
counts as incompressible. Before finalizing, only one node can be asked.
Others then count as having room unless they are nearly full.
