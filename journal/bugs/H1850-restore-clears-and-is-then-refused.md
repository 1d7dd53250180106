# H1850: a restore clears a nearly full cluster, and is then refused

This bug is open, and came with [the account of the room](../full-disks.md).

## How it shows

A test of the fixes for full disks left 31 MiB free beside other files. `restore --replace` cleared
the cluster, and could not write one key. 0.4.0 finished.

## The cause

A restore's writes count as growth, but nothing checks for room before the clearing.

## What might fix it

Check for room first, and let a restore that has begun use the reserve.

## The test

`known-issues/slow/H1850-restore-clears-a-cluster-and-then-is-refused.py`, which is expected to
fail.
