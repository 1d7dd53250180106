# W1115: a script stayed unknown to other nodes, though its EVAL was answered

## How it showed

An outside test of the server hung up during a cut, and a recorded run paused the shard that was to
store the script.

## The cause

The connection stored the script, once, and marked it as stored beforehand.

## The fix

A task of the node stores it until it succeeds, for up to 16 MiB of scripts, and only then marks it.
Under ONCE, an EVALSHA waits for that. If the first try fails, or takes 2 s, the other nodes are
given the script and try too, so that it outlives its node. That needs version 0.5.

Answering UNKNOWN to an EVAL whose script is not stored would let one dead shard fail the scripts of
all the others. So if all nodes restart before that shard is back, the script is forgotten, as it is
in any restart of Redis.

## The test

`a_script_becomes_known_though_its_first_storing_has_failed` and
`a_script_becomes_known_though_its_node_dies_before_it_could_store_it`.

## The cost

A `ONCE EVALSHA` right behind its script's first EVAL or SCRIPT LOAD waits for that.
