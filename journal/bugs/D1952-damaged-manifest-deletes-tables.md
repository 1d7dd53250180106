# D1952: a damaged manifest has RocksDB delete intact tables

This bug is open.

## How it shows

A test of the fix for [D1519](D1519-refused-start-cuts-the-log.md) zeroed one sector of a lone
node's manifest. The start was refused, and of 250 values in the folder 159 were left.

## The cause

The manifest is cut at the bad record, as after a power cut. RocksDB then deletes the tables that it
no longer names, before the node finds that its log does not reach back so far.

## What might fix it

Link the tables aside whenever the manifest is cut, until every replica has opened.

## The test

`known-issues/slow/D1952-damaged-manifest-deletes-the-only-tables.py`, which is expected to fail.
