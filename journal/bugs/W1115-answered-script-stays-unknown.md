# W1115: a script stayed unknown to other nodes, though its EVAL was answered

## How it showed

An outside test of the server hung up during a cut, and a recorded run paused the shard that was to
store the script.

## The cause

The connection stored the script, once, and marked it as stored beforehand.

## The fix

A task of the node stores it until it succeeds, for up to 16 MiB of scripts, and only then marks it.
Under ONCE, an EVALSHA waits for that. A node that dies meanwhile still takes the script with it,
and callers then get NOSCRIPT and send it again.

## The test

`a_script_becomes_known_though_its_first_storing_has_failed`.

## The cost

A `ONCE EVALSHA` right behind its script's first EVAL or SCRIPT LOAD waits for that.
