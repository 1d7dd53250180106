# O2010: a neighbour without shards lends no clock

This bug is open.

## How it shows

An outside test of the known limits found no local read under `two-clocks` in such a region.

## The cause

The server takes a node's neighbours from the shards' owners.

## What might fix it

Use `ClusterMap::neighbours_of`, as the simulator does.

## The test

`known-issues/slow/O2010-neighbour-without-shards-lends-no-clock.py`, which is expected to fail.
