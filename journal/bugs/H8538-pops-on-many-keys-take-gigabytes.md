# H8538: idle pops on many keys took a node to three times its memory

## How it showed

An outside test of limits had 2,000 connections wait for 128 keys each. Their node took 1,550 MB
with `memory_mb = 512`, and nothing was refused.

## The cause

A pop has tasks for each key, and a guest at each node of that key's shard. That is 6 kB for each
key, which no budget counted.

## The fix

Each key after the first is charged to the user's account in the connections' budget. A pop is
refused once the user would hold over half of its allowance.

## The test

`pops_on_many_keys_are_refused_until_others_have_ended`.

## The cost

With the smallest budget, one user has room at each node for about 50 pops of 128 keys, or 2,200 of
four keys. The nodes of the keys' shards are bounded only through the callers' nodes.
