# O2007: `serve --check` passes a port that another program holds

This bug is open.

## How it shows

An outside test of operations changed a running node's address to one in use. The check passed, and
the restart failed.

## The cause

The check excuses every address in use while any process holds the data folder.

## What might fix it

Have the running node note its addresses, and excuse only those.

## The test

`known-issues/slow/O2007-check-passes-a-taken-port.py`, which is expected to fail.
