# W2402: a package's pipeline dropped jobs that workers were waiting for

## How it showed

An outside test of the core found it. Twenty pairs of RPUSH and LTRIM in one BATCH left five of
twenty idle workers with a job.

## The cause

A batch runs a tag's commands as one block, and nobody is served within a block.

## The fix

Such a block is marked as divisible. It fails if one command takes from the waiters what an earlier
one has added, and the gateway then runs it in halves, as it does at a limit.

## The test

`a_waiter_is_served_between_the_commands_of_a_batch`.

## The cost

Such a pipeline takes a round trip for each half, until the waiters are served.
