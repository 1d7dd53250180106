# W3001: slow links give a script with a short chain a final error (open)

## How it showed

A test of the fix for [H1901](H1901-chain-across-shards-never-succeeds.md) had a script follow 20 fields
through large hashes, which took 4 s. With the links 150 ms slower, it was told that its chain does not fit
in the timeout. Its `ONCE` token kept that error after the links were well. Release 0.4.0 has no such error.

## The cause

`transaction/chase.rs` judges a chain by the time that its tries have taken, and a fault adds to that. Since
a try may count for the median, five slow tries are enough, where it took nine. We saw no chain of nine
fields refused, though.

## Why it is open

A gateway cannot know how much of the chain is left. So after ten slow tries, a chain of 20 looks like one of
400. Only a fixed limit on the number of tries would be the same under every fault. One low enough to be
reached across oceans would refuse chains that run today. Undoing the fix would have a chain that can never
fit lock its keys again at each repeat.

## The test

`known-issues/slow/W3001-slow-links-refuse-a-short-chain.py` is expected to fail.
