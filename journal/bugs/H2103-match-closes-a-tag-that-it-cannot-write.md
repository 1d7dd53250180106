# H2103: `restore --match` closes a tag that it cannot write

This bug is open. Release 0.4.0 finished the same restore, and we have not traced why.

## How it shows

A second test of the fixes for full disks found it. The disks became nearly full halfway through a
tag, and the command still waited after 80 s. Reads and deletions of the tag failed meanwhile, as
did `KEYS`, `FLUSHDB` and backups.

## The cause

The tag is closed without asking for room, and its writes are then refused.

## What might fix it

Ask for the tag's room before closing it, or let the writes to a closed tag finish.

## The test

`known-issues/slow/H2103-match-closes-a-tag-that-it-cannot-write.py`, which is expected to fail.
