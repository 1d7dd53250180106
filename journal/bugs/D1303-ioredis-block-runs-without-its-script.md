# D1303: with ioredis, a block ran without its script

## How it showed

An outside test of the clients found it. After a node's restart, 69 to 93 of 160 players got a sword
without paying.

## The cause

ioredis sends a script's source once for each socket. The package showed it one socket for good, and
blocks with the hash arrived before the one with the source.

## The fix

Each block, and each lone call, has the source. A lone call needs it too, since ioredis's repeat
after NOSCRIPT would come behind later calls on its tag.

## The test

`block_has_its_script_although_the_first_use_was_lost` in `clients/tests/cases.py`.

## The cost

The script's bytes go to the node with each call.
