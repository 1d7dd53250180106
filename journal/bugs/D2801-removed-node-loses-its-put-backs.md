# D2801: a node that is removed loses the elements that it was putting back

This bug is open.

## How it shows

A record of pops during changes of members lacked two jobs, with no fault. An outside test of the
core then had a worker hang up on a pop every 20 ms, at a node that was being removed. Each run lost
four or five jobs. One run of release 0.4.0 lost none.

## The cause

The node takes pops until the map has it as removed. The others then close its links at once, so
that it serves no revoked password ([S1508](S1508-removed-node-serves-revoked-passwords.md)). Its
put-backs never arrive.

## What might fix it

Before `MapChange::Remove`, ask the node to end its pops and finish their put-backs, as it does when
it stops. That needs a new question between nodes. The node must take pops again if the removal is
given up, and a dead node must not hold the removal up. This has not been tried. Keeping the links
open would bring S1508 back, which is worse.

## The test

`known-issues/slow/D2801-removed-node-loses-its-put-backs.py`, which is expected to fail.
