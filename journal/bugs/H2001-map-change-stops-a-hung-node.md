# H2001: a change of the map stops a node whose disk hangs

This bug is open.

## How it shows

An outside test of the known limits changed a setting while one node's disk hung. That node stopped
serving through the others.

## The cause

It saves a new map before it goes on, so its heartbeats stop and its lease ends.

## What might fix it

Save the map on another thread, and put its users and settings into force at once.

## The test

`known-issues/slow/H2001-map-change-stops-a-hung-nodes-gateway.py`, which is expected to fail.
