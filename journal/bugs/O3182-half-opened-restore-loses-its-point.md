# O3182: a restore that has opened some shards loses its point

## How it shows

An outside test of the operator's tools killed nodes while `restore --until` was opening the gates.
The rerun that the guide prescribes took the folder's last point, and was refused as "another backup".
Some shards stayed closed.

## The cause

The tool asked only the first gate which point was under way, and that one had opened.

## The fix

It asks all the gates. A node of 0.4.0 tells only of the first, so there `--until` must be given again.

## The test

`a_restore_keeps_to_its_point_though_it_broke_off_with_the_first_shard_open`.
