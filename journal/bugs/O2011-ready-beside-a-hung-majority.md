# O2011: a node is ready while all other regions' disks hang

This bug is open.

## How it shows

A test of the core got 200 from `/readyz` while every request failed.

## The cause

Readiness counts the regions that are up, whether or not they can work.

## What might fix it

Count only peers that can work.

## The test

`known-issues/slow/O2011-ready-beside-a-hung-majority.py`, which is expected to fail.
