# H2006: a rebuild of keys with times to live starts over for ever

This bug is open.

## How it shows

An outside test of the core emptied a node of a store of sessions, whose peers had room for 10 s of
log.

## The cause

A copy moves on to newer cells only while it sends users' keys. The index of expiries and the tokens
are sent as of one moment, and the log since then must be kept.

## What might fix it

Let the copy move on while it sends those cells too.

## The test

`known-issues/slow/H2006-rebuild-of-expiring-keys-starts-over-for-ever.py`, which is expected to
fail.
