# H2103: `restore --match` closes a tag that it cannot write

## How it showed

A second test of the fixes for full disks. The disks became nearly full halfway through a tag, which
stayed closed, so that `KEYS`, `FLUSHDB` and backups failed too.

## The cause

The tag was closed without asking for its room, and its writes were then refused.

## The fix

The tool checks that the tag fits before it closes it, and the writes to a closed tag may use [the
room that can be spared](../full-disks.md).

## The test

`a_restore_on_nearly_full_disks_either_ends_or_changes_nothing`.

## The cost

The tag must fit beside its old keys, uncompressed. So the case that showed the bug is now refused,
though 0.4.0 got through it.
