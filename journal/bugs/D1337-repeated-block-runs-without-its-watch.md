# D1337: a block that was sent again after TRYAGAIN ran without its WATCH

## How it showed

An outside test of the clients found it. After a node's pause, ioredis's cluster client overwrote an
acknowledged write to the key that it had watched.

## The cause

EXEC ended the watch whatever it answered, and in Redis Cluster TRYAGAIN means that the block is to
be sent again.

## The fix

A connection keeps a watched EXEC's marks until its reply is final, and gives them to a next block
with the same keys. To answer nil in place of TRYAGAIN would be simpler, but would abort blocks
whose keys had not changed.

A library that sends the block on another connection still loses its watch, as it does with Redis.

## The test

Both tests in `crates/lab/tests/clients/failed_exec.rs`.

## The cost

Another caller's block on the same keys and connection may be aborted once.
