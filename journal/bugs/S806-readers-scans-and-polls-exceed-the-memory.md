# S806: a read-only user's scans and polls took a node far past its memory

## How it showed

A node had `memory_mb = 256`, and keys with long names. `SCAN 0 COUNT 1000` on 300 read-only
connections took it to between 390 and 959 MB, and `RANDOMKEY` on 3,000 to 282 MB. `ONETRIP STATUS`
on 12,000 took it to 487 MB, and another client's write waited for 4 s.

## The cause

A connection is charged for its words and its replies. These commands first gather a page from every
shard, or a report from every node, and nothing bounded how many did so at once.

## The fix

A read-only user's command first takes room for the largest pages that it can get, or one of 16
places for polls. If it finds none within `request_timeout_ms`, it gets `TRYAGAIN`. The same attacks
now peak at 148, 172 and 119 MB, and the slowest write took 0.2 s.

## The test

`a_crowd_of_readers_who_scan_stays_within_the_memory`, in which the old server takes over 1 GB, and
`a_crowd_of_readers_who_ask_for_the_status_takes_turns`. `RANDOMKEY` has no test of its own.

## The cost

One read-only user who floods a node can have another's scans and `onetrip status` refused there.

## The review

Healthy scans were held up, so a step now waits for less room, and less long
([H810](H810-scans-wait-for-room-they-do-not-need.md)). Users who may write were not bounded
([S812](S812-writers-scans-and-polls-exceed-the-memory.md)).
