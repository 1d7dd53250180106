# H2001: a change of the map stopped a node whose disk hung

## How it showed

An outside test of the known limits changed a setting while one node's disk hung. That node stopped
serving through the others.

## The cause

It saved a new map before it went on, so its heartbeats stopped and its lease ended.

## The fix

A new map is in force at once, and is saved in the background, as is the note beside the config.
Three things still wait for the disk. A node says that it has a map only once that is saved, so a
revocation outlasts a power cut. It joins no shard before then. And a map that changes the versions
is saved first, as before.

At first `onetrip config` still hung at such a node, since it waited for the save. A stalled node
now leaves that to the others.

## The test

`a_node_whose_disk_hangs_follows_a_new_setting_and_goes_on_serving`.

## The cost

None. Finalizing an upgrade still stops the gateway of a node whose disk hangs, and cannot finish
beside one.
