# O1330: a blocking pop shared its batch with other commands

## How it showed

An outside test of the clients found it. A pipeline's second pop timed out without waiting. With
ioredis, a read that was called just before a pop got its reply only with the pop's.

## The cause

The node takes a batch's age for the time that its pops have waited.

## The fix

The packages give each pop a batch of its own, which works with a node of 0.4.0 too. A pop with
commands behind it may now also wait for longer than tokens last.

## The test

`second_pop_of_a_pipeline_has_its_own_wait` in `clients/tests/cases.py`.

## The cost

None.
