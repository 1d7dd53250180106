# T312: the simulator began an outage while a node was still stopping

## How it showed

Seed 280 with `--forgetful` found no leader during two one-way cuts among three regions.

## The cause

A node had been asked to stop, had just handed off, and had yet to exit. The cluster counted as
settled, so the outage began, and 12 ms later the node restarted. The cuts had left one majority,
and that node was part of it. No progress is owed then, and the outages that restart a node on
purpose do so in place of another fault.

## The fix

A cluster has not settled while a node is still stopping. No limit, fault or seed has changed, and a
stop that never ends is now reported too.

## The test

`old_disks_of_any_age_break_no_promise`, which runs that seed.

## The cost

None.
