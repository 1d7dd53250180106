# O2009: a node that restarts in place may keep only one core

This bug is open.

## How it shows

An outside test of operations damaged a busy node's file.

## The cause

The new program inherits the cores of the thread that met the failure.

## What might fix it

Leave the restart to a thread that nothing has bound.

## The test

`known-issues/slow/O2009-restart-in-place-keeps-one-core.py`, which is expected to fail.
