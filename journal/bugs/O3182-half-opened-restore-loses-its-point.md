# O3182: a restore that has opened some shards loses its point

## How it shows

An outside test of the operator's tools killed nodes while `restore --until` was opening the gates.
The rerun that the guide prescribes took the folder's last point, and was refused as "another backup".
Some shards stayed closed.

## The cause

The tool asked only the first gate which point was under way, and that one had opened.

## The fix

It asks all the gates. A node of 0.4.0 tells only of the first, so there `--until` must be given again.

A first fix asked only if the status showed a restore. It failed in 2 of 143 runs on a crowded
machine. The status leaves out nodes that answer late, so the tool now always asks the gates.

## The test

`a_restore_keeps_to_its_point_though_it_broke_off_with_the_first_shard_open`.
