# O2008: renaming a region makes untouched configs disagree

This bug is open.

## How it shows

An outside test of operations renamed a region that `leader_regions` names.

## The cause

The comparison does not translate the former name.

## What might fix it

Compare what `Stated::settings_for` gives.

## The test

`known-issues/slow/O2008-renamed-region-makes-configs-disagree.py`, which is expected to fail.
