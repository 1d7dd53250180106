# H2102: batches of KEYS fill nearly full disks

This bug is open. Release 0.4.0 does not have it.

## How it shows

A second test of the fixes for full disks found it. With 31 MiB free on each disk, seven or eight
batches of `KEYS` and `DBSIZE` stalled all three nodes. `GET` and `DEL` still failed 30 s later.

## The cause

Such a read stores its whole reply under a token if more of its batch follows
(`Place::first_reply`), and `Command::may_grow` lets that write through.

## What might fix it

Count a stored reply of more than a few bytes as growth.

## The test

`known-issues/slow/H2102-kept-scans-fill-the-disks.py`, which is expected to fail.
