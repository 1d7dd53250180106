# S812: the scans and polls of users who may write took a node far past its memory

## How it showed

A node had `memory_mb = 512`, and keys with long names. `SCAN 0 COUNT 1000` on 300 connections of a
user who may write took it to 2.8 GB, and `ONETRIP STATUS` on 12,000 to 548 MB.

## The cause

The fix of [S806](S806-readers-scans-and-polls-exceed-the-memory.md) left such users out, and so
everybody on a cluster that has no users.

## The fix

They have rooms of their own: for pages, as much as their budget for buffers, and 256 places for
polls. The operator's other commands need none. The two floods now peak at 156 and 167 MB.

## The test

`a_crowd_of_readers_who_scan_stays_within_the_memory` now scans as a writer too. The bound on
writers' polls has no test of its own.

## The cost

On the smallest node, their steps take turns once more than 64 are under way with `COUNT 1000`, or
160 with the default. A flood of polls by a user who may write can have an admin's `onetrip status`
refused at that node.
